# 13: a lost node returns, and erases or halts the survivors

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A node was declared lost with `--accept-loss`, the other two took writes, and the node was switched on again. It won the election.
The survivors halted, or, if it had released a segment, jumped to its history and lost 25 confirmed writes with no trace.
Moving a restored cell back to a former node did the same.

## Cause
Terms went on from the survivor's, so the abandoned chain had the higher one. Recovery ended by term and length, with no hash compared.
`History::skip_to` dropped the node's own tail unchecked, and the archiver deleted leftover segments without comparing them.

## Fix
The first leader after a loss stands in a new era, and a node whose peers are both full members compares hashes before it votes.
[accepted-losses.md](../accepted-losses.md#a-lost-disk-that-comes-back) weighs the options. The returning node halts alone, and keeps its records.
A skip moves the tail and the unfinished segment to `evidence`. A leftover segment is released only if its hash is the archive's.
At start-up, committed records that the history contradicts go to `evidence` too.

## Test
The simulator's `tests/sim/abandoned.rs`, `a_segment_of_an_abandoned_chain_is_never_read_and_never_lost` in the audit tests, and the store's
`an_empty_node_catches_up_across_segments_or_from_where_the_archive_ends` and `committed_records_that_a_longer_history_contradicts_are_kept_as_evidence`.

## Cost
One more round trip in a recovery beside two running peers, and a field in the peers' protocol. After a loss, terms have 16 digits,
and each streamed record takes about 7 bytes more. A skip leaves up to one segment in `evidence`. The halted node needs an operator.

## Attempts
With the era alone, three nodes that recovered together still stopped, because the halted one answered nobody.
One case is left: the loss was accepted under a clock that had gone back, and a survivor is recovering as the lost node returns.
The survivors then halt, or move their records to `evidence`, and delete nothing.

Eras now come from [the median of the clocks](../median-of-clocks.md). So that case takes two wrong clocks, or two survivors that have both just started, disagree, and are led by the wrong one. No test stages it.
