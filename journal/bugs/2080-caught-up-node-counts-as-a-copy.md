# 2080: a node that had just caught up counted as a copy

## Found by
A model that had written none of the code, in a campaign of random faults on real nodes of 0.6.0.

## How it showed
A node caught up on an empty disk, and `status` showed it as up. The power then failed, and a second node lost its disk. The cell waited for `accept-loss`, although two disks were whole.

## Cause
A folder that hasn't been through the last run in `NODE.ran` counts as a copy. The sealer notes a run up to 250 ms after the node has begun to take part, so until then the file still named a run of the lost disk.

## Fix
A folder that starts without the noted run records that it did. That start has already marked each of its ballots as a copy's, or has none, and only a recovery clears the mark. So the same noted run need not mark it again.

## Test
The case `caught_up_node_counts_as_a_copy`, which shows the fault on 0.6.0.

## Attempts
Noting the run before the recovery's last flush is reported would close the gap too. It puts two flushes of another disk into the log's flush thread, and a slow first flush makes a node count as unfit to lead.

My first fix simply added the noted run to the folder's own. `archive` reads that list to tell a lost disk that has come back, so one start of such a disk would have let it lengthen the archive. Reading found that.

## The checker's other findings
The campaign that ended in this stop also reported writes that ran unlogged, and its raw record was lost. The stop was staged again on 0.6.0 under the same load. With the cell left stopped, the checker reported 16 such writes. With the loss accepted it reported none, in three runs. In two of those, 9 and 6 writes had run and showed on no stopped node, and all were in the log afterwards. A stopped node shows only the records that it knows to be committed, so nothing was lost.
