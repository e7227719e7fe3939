# 1221: a crash loses the newest count of denied writes

## Found by
The model that traced [bug 1081](1081-barred-writes-lose-their-count.md). Another measured it on real nodes.

## How it showed
A host that may not write sent 2,000 writes in 10 s to one cell, and its node was killed 1 s later. With one cell on the node, the chain accounted for all. With 42 cells, it had 115 records and a count of 2.
None had run, and the records name the host. The manual had put the loss at half a second, which holds only for one cell.

## Cause
The records that count denied writes are paid for from the cell's share of 500 MB a day. That buys one in 0.53 s times the node's cells, and until then the count is in memory.
A planned stop logs it at once, unless the node has a full backlog of an outage.

## Fix
The node puts the count on its disk up to five times a second, [under the id that its record will have](../records-without-a-quorum.md#counts-that-wait-for-their-budget). Its next process logs it.

## Test
`crash_loses_newest_denials`, in `tools/faults`, was an expected failure.

## Cost
A flood of denied writes makes an otherwise idle node flush five times a second. A crash still loses the count of its last quarter of a second, as it loses any write that has yet to be flushed.

## Attempts
Two ways were weighed first, and not built.

- Keeping the count just as in an outage doesn't work with a quorum. The kept record takes the process's next sequence, so any write that is logged before the next sweep makes it look logged too. It would also let any host cause a write to the disk at each sweep.
- A saved-up burst of counts would cover a flood's first minute, and then leave the same gap.
