# 1220: a restart in an outage lost the count of all its denied writes

## Found by
A model that read the code, to check what the manual says of [bug 1221](1221-crash-loses-newest-denials.md).

## How it showed
A cell's last node had refused 1,200 writes. A host that may not write then sent 400, and the node was killed or stopped 3 s later. When the quorum returned, the chain had neither a record nor a count for any of the 400. None had run.

## Cause
Behind 1,024 expired writes, a node makes no more records of counts, and keeps one growing count on its disk instead. Denied writes had a count of their own, which stayed in memory for as long as the outage lasted.

## Fix
Behind a full backlog they join the count that is kept. That adds no record to the chain, so their budget holds.

## Test
`crash_in_outage_loses_denials`, in `tools/faults`, accounts for 1,200 of 1,600 writes without the fix, and for all with it.

## Cost
In such an outage, a denied host can have the count written to the write-ahead log at each sweep, as a listed one could already.
