# 356: a new node waits for good for a source that has forgotten it

## Found by
The seeded simulator, once in 66,000 seeds with more moves and lost disks than usual.

## How it showed
A node that stays came back from a copy that was made during the move, while the new node was copying from the other one. All three were up, and the cell never took a write again.

## Cause
The new node waited for records that only its first source had. It would have asked again once that peer held its recovery id, but the peer would take the id only if it was asked again.

## Fix
The new node begins its first round again as soon as that peer is heard.

## Test
`new_node_asks_again_when_its_source_comes_back_from_before_they_met` in the simulator's `moves.rs` was seen to fail without the fix.

## Cost
None.

## Attempts
None failed.
