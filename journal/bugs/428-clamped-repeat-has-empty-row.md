# 428: a clamped repeat had an empty row among the changes

## Found by
A model that had written none of the product, on real processes.

## How it showed
A write repeated a value, and the device answered with another. The table of `log --changes` kept the row, with nothing under COMMAND.

## Cause
The search kept the write for its answer, and the table left out each address whose value was asked for again.

## Fix
A row that would be empty shows its addresses and the answer.

## Test
`the_table_says_what_such_a_repeat_asked_and_was_told` fails without the fix and passes with it.

## Cost
None.

## Attempts
None failed.
