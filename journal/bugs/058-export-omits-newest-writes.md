# An export through the nodes omitted the range's newest writes

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
Exported just after a batch, a file lacked its last writes and the command didn't say so. Through a cut-off node it lacked all ten.

## Cause
The node didn't wait for signatures, and dropped the count of what it left out. The command ignored whether the node was current.

## Fix
The request carries the committed length, and a short copy refuses. The node waits up to 4 s for outcomes and signatures, and the first line says how many records it still left out. The command prints that, and any doubt about the quorum.

## Test
`an_export_through_the_nodes_is_whole_or_says_what_it_lacks` in `tests/audit/wholeness.rs`.

## Cost
An export of the present takes up to 4 s longer.

## Attempts
None.
