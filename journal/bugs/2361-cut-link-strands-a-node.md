# 2361: a cut link can strand a node for over 500 ms

## Found by
A model that [read the changed tests](../second-reading-of-changed-tests.md). A limit of 500 ms had been raised to 700.

## How it showed
The simulator cuts the link between the leader and one follower, and writes through each node 500 ms later. A write was lost in 14 of 100 seeds.

## Cause
The lead takes up to about 600 ms to go to the third node. We didn't trace why. It is no regression: 0.6.0 also lost a write in 14 of these 100 seeds, and in none after 700 ms.

## Fix
None. It costs availability only.

## Test
`one_cut_link_strands_nobody_for_over_500_ms` is an expected failure over 100 seeds. The test beside it allows 700 ms.
