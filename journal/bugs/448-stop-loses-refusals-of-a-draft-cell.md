# 448: A planned stop lost the refusals of a cell that had not begun

## Found by
The simulator, in seed 810368110. A model traced it.

## How it showed
A node with an empty log and no quorum took a write. A reload removed the cell's last controller, and the node was stopped. It dropped the write and exited at once, so the chain neither logged nor counted it.

## Cause
A stop doesn't wait for a cell that was removed before it began, since that was thought to have only notes. It can also have refused writes, which had yet to reach the disk.

## Fix
Such a cell is skipped only if it keeps no station's write.

## Test
The simulator's `a_stop_loses_no_refusal_of_a_cell_that_has_not_begun_and_has_lost_its_controllers` fails without the fix and passes with it. It was not shown on real processes.

## Cost
The process that refused those writes takes as long to stop as any other that has refusals and no quorum.

## Attempts
The first waited only until the write had been given to the disk. That isn't flushed yet, and the test still failed.
