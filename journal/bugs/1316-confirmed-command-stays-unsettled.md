# 1316: a confirmed command stayed unsettled

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
The next equal commands were dropped as duplicates after a planned stop, under TLS or at a shared address, and after a reset that followed an old timeout.

## Cause
Emptying a closed connection threw its verdicts away. A connection that the node ended didn't wait for its last acknowledgement. One request without a reply spoilt every later reset.

## Fix
All three are mended, except that an old timeout still spoils a reset at a `run_once` address. A receipt that a fault has lost still holds repeats back (474, 477), since any earlier release would run some retry twice.

## Test
Three tests in the session's `deliveries.rs`, one for each cause. The case `paused_leader_swallows_repeats` shows what is open.

## Cost
A connection that the node ends stays for up to 300 ms longer.

## Attempts
[The design](../receipts-need-evidence.md) has a wrong first test for pipelines.
