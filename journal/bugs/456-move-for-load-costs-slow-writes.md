# 456: a move of the lead for load costs a slow controller's stations their writes

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A device took 0.4 s for each write, and three stations with one id kept it busy. Each time that another controller's polls drew the lead away, two or three writes ran and got no answer. 0.3.0 confirmed them all.
After the fix of bug 412, such writes were dropped instead.

## Cause
The new leader holds the controller until the old one's writes are over, and that counts as the gate's delay. Only a cell with a source address waited for a lull.

## Fix
In any cell, a move for load or for the order of succession waits while a controller has a write open, if its present or last write has taken 150 ms. That is half of the delay after which an answer is kept back.

## Test
`lead_follows_the_stations_only_once_a_slow_controller_has_no_write`, in the simulator's `failover.rs`, fails without the fix. The finder's script has all 112 writes confirmed, against 106 before.

## Cost
A cell whose slow controller is never idle keeps its leader, so its other requests may go on being relayed. A planned stop or a failover still costs such stations those writes.

## Attempts
We did not use the test of bug 359 for a slow controller. It takes a new or briefly delayed controller for slow, which could keep the lead from moving in a flood.
