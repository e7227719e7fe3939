# 4011: a write runs late and unmarked after a planned move

## Found by
Models that had written none of the product, on real processes. It is [2900](2900-repeat-after-a-planned-move-looks-fresh.md) again.

## How it showed
On 0.7.0 a write ran 205 to 240 ms after it had reached the former holder, which had stalled or had discarded it. The first fix of 2900 ended that for Linux's timer.
A tester then gave the station `rto_min 40ms`, and 4 of 6 writes ran after 106 to 134 ms, under a deadline of 50 ms.

## Cause
That fix took bytes for first copies if they came within 190 ms of the move. That is a guess about the station's timer. It also had one detector for gaps and another for timers, beside the heir's own two.

## Fix
One rule in `station/src/backlog/contest.rs` dates the bytes of planned moves and of heirs. [The decision](../a-byte-is-as-old-as-it-may-be.md) has it.

## Tests
`quick_repeat_runs_late_after_a_move` and `stalled_former_holder_runs_late_write`, and the tests of both numbers in the session's `moves.rs`.

## What it costs
A write that comes straight to the new holder before its connection's first proof there counts from the move. That is a few milliseconds for a near station. A distant one loses a write that falls between one round trip after the move and that proof.
