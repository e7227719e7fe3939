# 1644: a move waits for ever on a cell without a chain

## Found by
A model that traced why an old script could no longer stage its case.

## How it showed
`qgate move` never ended on a cell whose three disks were empty.

## Cause
It took any recovering node with answering peers for one that is copying the chain, and such a copy may take any time.

## Fix
It gives up after its usual 10 s if the cell reports incomplete disks.

## Test
`a_move_of_a_cell_that_has_not_begun_ends_and_leaves_its_consent`.

## Cost
None.

## Attempts
The hang was first read as `status` failing to begin the cell after a move, and `move` was made to give the consent. In fact the script's time limit had ended the nodes together with the command.
