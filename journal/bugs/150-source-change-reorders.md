# 150: a stall during a change of source address reorders writes

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
The followers had reloaded a new source address and the leader had not, when its link to the controller stalled for 5 s.
The new leader wrote from the new address after 1.1 s, and the old write arrived after hundreds of newer ones.

## Cause
A handshake from the new address ends no connection from the old one, so the hold lasts only `transit_max_ms`, as in a
cell without a source address.

## Fix
None yet. The new leader would have to take the old address once more, though its plant file no longer has it, and make
one handshake from it with each held controller.

## Test
`source_change_reorders` in `tools/faults/cases` is expected to fail.

## Cost
None.

## Attempts
Not attempted yet.
