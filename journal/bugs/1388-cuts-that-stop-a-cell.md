# 1388: a node that its stations can't reach keeps their address, and some cuts stop a cell

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
A holder that is cut from the stations alone keeps its floating address. One cut link stops a cell during a move (bugs 119 and 416), or beside a lost controller (478).

## Cause
No node has evidence that stations are trying and failing, since silence is also what an idle station sends. The older files have the other causes.

## Fix
A holder gives its address up on [the evidence of ARP](../asking-in-vain.md). One behind a filter that passes ARP still keeps it. One that some other station reaches first has its peers probe that station.
One whose stations are connected now [asks its peers at once](../silent-stations.md).

## Test
`an_address_leaves_a_holder_that_its_stations_cannot_reach`, and the cases `cut_off_holder_keeps_address`, `unheard_holder_keeps_address` and `old_answer_keeps_address`, all failed before the fix. So did `probeless_station_keeps_address`.
So did `busy_holder_keeps_address`, and `asking_host_takes_served_address` shows that the served station is spared. `firewalled_holder_keeps_address` is expected to show its fault. What is left of bugs 416 and 478 has tests under those numbers.

## Cost
About one ARP packet a second from each node to a host that keeps asking. A node that has given an address up takes none by plan for ten minutes.

## Attempts
The design file has them. The fixes that were tried for bug 416 weakened the quorum.
