# 1504: one faulty controller kept moving the lead, which stopped a sound neighbour

## Found by
A model that had written none of the product, on real processes.

## How it showed
With wrong checksums from one gateway, the lead moved 30 times in 30 s, and a sound gateway served no write for 27 s. A refused source address moved it 14 times.

## Cause
A follower's trial only connects, and so passes where every leader fails. Any accepted connection also ended a node's back-off.

## Fix
In one outage, each node leads once on the strength of a trial, and those that have yet to fail go first. A node that then wasn't served has its failure count for the whole minute, unless the leader's path is cut. A back-off ends only at an answer, or after 5 s of connection. [The design](../search-for-a-lead.md) has the options.

## Test
`one_bad_controller_keeps_moving_the_lead` and `refused_source_keeps_moving_the_lead` show the fault on 0.5.0. Each now has at most three moves. `lead_never_tries_third_node` now allows 25 s, and takes 6.

## Cost
A node that has just failed waits a second longer for the lead if the third has yet to try. One that the controller admits again in mid-outage can wait for a minute. While no node is served, the lead still moves a few times a minute.

## Attempts
A back-off that grew fourfold still left ten moves in 30 s, since each of three nodes had to learn it alone.

A whole minute of distrust left one move. But a second model showed that the lead then went back and forth between two nodes, and never found the third (`lead_never_tries_third_node`).

That minute then outlived its outage. A third model cut the leader's path 6 s after the controller was back, and writes stopped for 26 s, against 3 s under 0.5.0 (`outage_then_cut_keeps_lead`). The wait now ends once no leader has lacked the controller for 2 s. A cut that comes sooner still counts as the same outage.
