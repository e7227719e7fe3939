# 4060: a node with a hung disk keeps growing

## Found by
A model that tested the limits of load, on real processes.

## How it showed
At 12,000 full-size writes a second, a node with a frozen disk went from 177 to 268 MiB in two minutes.

## Cause
It had stopped taking records, so nothing committed in its own copy, and it took the cell for stuck. It then kept each open write for its disk, with no regard to the 8 MiB that may wait there.

## Fix
Such a node [goes by the leader's word](4051-lagging-node-goes-by-its-own-copy.md). It also keeps no write for a disk that is that far behind, until the disk has caught up.

## Test
The simulator's `a_node_whose_disk_is_far_behind_knows_whether_its_writes_commit` covers the first part. `log_of_a_node_whose_disk_hangs_stays_bounded_while_its_stations_write` covers the whole: without the fix, 10.4 MB waited after 12 s, and 0.4 MB more each second. The finder's case takes 207 s of a heavy load, and isn't in the tests. In one run of it, the node had 95 MiB after 80 s, and 98 after 200.

## Cost
None.
