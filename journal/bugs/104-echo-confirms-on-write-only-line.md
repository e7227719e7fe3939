# Behind an echoing adapter, a line without reads confirmed every write

## Found by
A model that tested 49e09ef.

## How it showed
With `answers_reads = false`, rejected writes and a write to an absent unit were confirmed.

## Cause
The line learnt of an echo from the answer to a read, and sent none.

## Fix
An adapter echoes even a read that the unit ignores. So the line sends one, and waits for the echo alone.

## Test
`a_line_without_reads_finds_out_whether_its_adapter_echoes`, in `device-io/tests/line/model/odd_replies.rs`.

## Cost
The first time that a node leads such a line, the device gets one read, and writes wait for half of `timeout_ms`.

## Attempts
None failed.
