# 132: `release --undo` passed while the controller was switched off on the stations' switch

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The undo logged `resumed`. The controller then started and took 370 direct writes, and a search of that time had no note.

## Cause
Silence on the stations' network was taken for a moved cable.

## Fix
Each controller with a floating address must be heard by a node. The undo is refused while every path to one is cut. Where paths can't be checked, the command waits for a connection after the undo, and releases the cell again if none comes.

## Test
`a_release_is_not_undone_while_its_controller_is_heard_nowhere`, in `crates/qgate/tests/field/routes.rs`.

## Cost
A broken controller must be taken out of the plant file before its cell is guarded again.

## Attempts
None failed. A cable that is moved to the stations' switch with no release at all shows in `status`, but not in the chain.
