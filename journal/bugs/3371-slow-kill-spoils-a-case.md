# 3371: a slow kill spoils the case of bug 474

## Found by
A model that ran the fault cases on a very busy machine, before the release.

## How it showed
`reset_close_swallows_next_run` came to no verdict in 1 of 24 runs: "the first start was not confirmed".

## Cause
The test was wrong. Its controller answers only when the killed node has ended. That took 12 ms to 1 s, and at 1 s the line had rightly given the answer up.

## Fix
If the kill takes over 0.3 s, the case starts the node again and stages a new command. The verdict and the nodes' settings are as before.

## Test
With the first kill slowed to 1.5 s by hand, the case reached its verdict on the second command, three times of three.
