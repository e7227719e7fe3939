# 109: a write passes its station's earlier polls at once

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A station pipelined 20 reads of a record, and then the write to another register that clears it. With a deadline of 10 s the write arrived after 6 ms, and 19 reads gave the cleared record.

## Cause
The manual says that a write passes such polls only after a tenth of its deadline. That wait was lost when a connection's order moved from the leader's queue to the node of arrival.

## Fix
The node of arrival keeps a write until its connection's earlier polls have ended, or it is a tenth of its deadline old.

## Test
`a_write_waits_a_tenth_of_its_deadline_for_polls_of_other_registers`. The tests that had a write pass at once now expect that wait.

## Cost
A write that is pipelined behind a poll starts its flush one round trip later, and at most 5 ms later by default. Stations that send one request at a time lose nothing.

## Attempts
None failed.
