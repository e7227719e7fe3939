# 4044: a rejected write is confirmed at a device that answers no read

## Found by
A model that checked 0.7.0's tests. It is [bug 19](019-late-reply-shifts-answers.md), whose expected failure had been restaged until it passed.

## How it showed
A device without ids and with `answers_reads = false` stalls on five like writes in a row, and then rejects the rest. One of those is confirmed.

## Cause
Three silences end such a device's debt.

## Fix
None. Bug 19 has the two histories, and the attempt that never ended a debt and shut a sound device out after one lost frame. We found no other rule.

## Test
`write_only_device_confirms_rejected_write` is expected to fail, and the README lists it.
