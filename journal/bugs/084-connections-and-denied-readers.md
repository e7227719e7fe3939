# 84: connections are closed too soon or taken from the wrong host, and a denied reader is never named

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
- With four loops, a node closed 904 of 5,000 connections to one cell.
- In a cell that only reports, a leaking host evicted a working unlisted station 20 times of 20.
- Beside a busier denied host, another was never named.

## Cause
Each loop had a fixed share of the node's bound. Eviction took unlisted hosts first whatever the cell's mode. One
throttle served all of a port's hosts.

## Fix
Loops share one count. One that is under its share may overdraw by 64, and those over theirs then give room back. A
reload works the bound out again. Only a host that gets nothing through is evicted first. Each of up to 16 hosts has its
own throttle.

## Test
`one_loop_may_use_all_the_room_but_gives_it_back` in `node/src/stations/room.rs`, and `report_mode_evicts_unlisted` and
`denied_reader_never_named` in `tools/faults/cases`.

## Cost
An atomic add for each connection that opens or closes.

## Attempts
With a shared count alone, a flood on one loop would have made the others evict their own few stations.
