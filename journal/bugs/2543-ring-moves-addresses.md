# 2543: a brief cut of all three nodes moved addresses

## Found by
A model that put a hall of 0.6.0 under stress.

## How it showed
A ring's cut of 50 ms moved 51 addresses, which reset their stations.

## Cause
The first two nodes to hear each other again counted the third's absence from the start of the cut, so its grace was over before its first packet could come.

## Fix
The grace counts from when the leader last had no peer. A broken connection still ends it at once.

## Test
`nor_does_it_leave_a_holder_that_is_the_last_to_come_back_from_a_cut_of_all_three`.
