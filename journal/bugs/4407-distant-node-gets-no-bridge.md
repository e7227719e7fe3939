# 4407: a distant node that lost its link to the leader was never bridged

## Found by
A model that read the fix of 4052, and tried it on real processes.

## How it showed
No write passed through that node for 20 s, though the third node reached both. 0.7.0 moved the lead.

## Cause
A distant node keeps losing its leader for a moment, which had made the lead swing. So we had left every slow node out.

## Fix
A slow node says that it has no leader once that has lasted for 2 s, and is then bridged like any other.

## Test
`a_distant_node_that_is_cut_from_the_leader_gets_a_bridge`, beside `a_distant_node_that_keeps_losing_its_leader_moves_no_lead`.
