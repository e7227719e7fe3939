# A restart after a rename forgot a write in a stalled device

## Found by
A model that was asked to break the first fixes.

## How it showed
The nodes were restarted with the controller renamed. A confirmed write was then undone by an older one.

## Cause
The chain's summary knows such a write only by its controller's name.

## Fix
A write that was logged under another list of controllers counts for every controller of its cell.

## Test
`a_restart_under_a_new_name_does_not_forget_an_unanswered_write`.

## Cost
While the summary has such a write, each of the cell's controllers must answer the probe after a restart.

## Attempts
The summaries of older formats don't list these writes, so the upgrade from 0.3.0 still forgets one. Upgrade while every controller answers.
