# 263: a third try ran when the second one's node was lost too

## Found by
The seeded simulator's narrower `ResendsRunOnce`, in about one of 50,000 fresh seeds. A model traced it.

## How it showed
A node was lost under a write that ran. The chain gave the resend its answer, and the resend's node was lost before it could pass that on.
The station's next try came within 20 ms, and was carried out a second time.

## Cause
A resend's record counted as the station having had the answer, unless that resend's node was already known to be lost.

## Fix
It counts only once that node has reported its reply. Until then a repeat waits, as it does for an original whose node may be lost.

## Test
`third_try_does_not_run_before_the_loss_of_the_second_ones_node_is_noticed` in the simulator's `lapses.rs` failed before the fix, and passes with it.

## Cost
A new command that repeats a resend at once, through another node, may wait for that report.

## Attempts
None failed.
