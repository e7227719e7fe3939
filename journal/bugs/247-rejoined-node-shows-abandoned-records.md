# 247: A node that has rejoined still answers from its abandoned chain

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A lost node rejoined after its peers had released everything up to its end. `log --archive` there showed the abandoned records with no note.
Each `archive` run failed, and advised moving the sound archive away.

## Cause
A full segment of the abandoned chain stayed in the folder. Readers took any local file before the archive's, and the archiver blamed the archive for any difference.

## Fix
Records from before the folder's first are read from the archive alone. The archiver has by then linked the archive to the node's chain, so it moves a
segment that differs to `damaged`, with its heads, and goes on.

## Test
`a_segment_of_an_abandoned_chain_is_never_read_and_never_lost`, in `crates/qgate/tests/audit/archive.rs`. It was seen to fail without either
half of the fix, and to pass with both.

## Cost
A search fails if the archive lacks such a segment, even if a sound copy is left in the folder.

## Attempts
None failed.
The first fix set the segment aside and exited with 0. A second reader pointed out that nobody was told, so that run now exits with 1 and names the place.
