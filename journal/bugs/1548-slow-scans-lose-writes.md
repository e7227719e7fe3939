# 1548: a controller with a slow scan loses writes under the default settings

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
With a scan of 50 ms it loses a tenth of its writes, and with 100 ms over half.

## Cause
A write waits behind a poll for longer than its deadline.

## Fix
None. `qgate doctor` names the settings that such a controller needs.

## Test
`a_controller_with_a_slow_scan_gets_its_writes_under_the_default_settings` is expected to fail.

## Cost
None.

## Attempts
See [slow controllers](../slow-controllers.md).
