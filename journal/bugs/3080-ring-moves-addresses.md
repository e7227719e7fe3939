# 3080: a ring's brief cut moves addresses

## Found by
A model that sorted the drops of a hall's ring scenarios by time.

## How it showed
After a cut of all three nodes for 50 or 200 ms, up to a sixth of the floating addresses moved, which reset their stations. A controller's longest gap was 117 to 135 ms after a cut of 50.

## Cause
A leader takes a controller for unreached once a request and a ping have gone unanswered for 33 ms. It held that against its own path as soon as it had a peer. But after a ring heals, a peer's next beat may come before the controller's next answer.
A follower then connected on trial, and took the lead and the addresses.

## Fix
A silent controller counts against a leader only if that has heard some peer for 250 ms without a break. A node that stays cut from its controllers after a wider cut therefore gives way up to 250 ms later.

## Test
`a_cut_of_all_three_nodes_moves_no_address` failed before the fix.
