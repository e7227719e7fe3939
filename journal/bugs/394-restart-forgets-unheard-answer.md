# 394: A restart forgets that a resend's answer went unheard

## Found by
The seeded simulator, in seed 700028450. A model traced it. It has not been shown on real processes.

## How it showed
A resend's answer found its connection closed, and the nodes that knew it restarted. The next retry was taken for a new command.

## Cause
The disk doesn't keep that an answer went unheard, since a later resend may have had it. The chain's `resend` record then looked like proof that the station had heard.

## Fix
The disk keeps such a resend as one whose node was lost with the answer. A retry then gets neither the answer nor a second run.

## Test
`retry_after_an_abandoned_resend_is_not_run_though_all_nodes_have_restarted` in the simulator's `resends.rs`. Without the fix, the write runs twice.

## Cost
That retry gets silence for the rest of the minute.

## Attempts
We first suspected the seed's many steps of the wall clock. The script needs none.
