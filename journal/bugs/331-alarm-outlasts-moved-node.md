# 331: "History at fault" stays after the halted node was moved out

## Found by
A model that followed a tester's lead, on real processes.

## How it showed
A lost disk came back, and its peers reported that it had signed another chain. The cell was moved off that node, and `status` kept the alarm until they restarted.

## Cause
Only a matching signature of the same node ended the alarm, and a former node is never asked for one.

## Fix
Each round of signatures drops the findings about nodes that the cell no longer has. The chain keeps its `damage` note.

## Test
`a_halted_node_takes_its_alarms_along_when_it_is_moved_out` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix.

## Cost
None.

## Attempts
The test's first form raised no alarm in 2 of 40 runs, because the abandoned chain was no longer than what its node had since signed of the new one.
