# 1548: a controller with a slow scan loses writes under the default settings

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
With a scan of 50 ms it loses a tenth of its writes, and with 100 ms over half.

## Cause
A write waits behind a poll for longer than its deadline.

## Fix
The screens' polls get [a second connection](../second-connection.md), if the device passes a trial. On one connection, [polls leave late in the scan](../polls-late-in-the-scan.md). A write [follows its own station's poll](../screens-and-own-polls.md).

**Still open** on one connection, for a write just behind a poll that found that connection idle, and at a device that takes its time from each request. `status` and `qgate doctor` name the settings that those need.

## Test
`a_controller_with_a_slow_scan_gets_its_writes_under_the_default_settings` and the line's tests in `readers.rs` and `late_polls.rs`. `so_does_one_that_takes_a_single_connection` is expected to fail.

## Cost
Further connections to each slow device.

## Attempts
See [slow controllers](../slow-controllers.md).
