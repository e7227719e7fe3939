# 133: `doctor` read a device that has `answers_reads = false`

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
It failed the healthy controller, and its read cost the stations writes.

## Cause
It never looked at the setting.

## Fix
Such a controller is not read in any way. What `status` knows of it is still reported.

## Test
`doctor_does_not_read_a_controller_that_answers_no_reads`, in `crates/qgate/tests/field/commands.rs`.

## Cost
None.

## Attempts
None failed.
