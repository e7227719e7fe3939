# 393: A retry that arrives with the commit of an abandoned resend runs again

## Found by
The seeded simulator, in seed 700009994 with `--no-ids`. A model traced it. It has not been shown on real processes.

## How it showed
A station resent a write through the leader, gave up, and tried again on a new connection. That try was taken for a new command.

## Cause
The leader committed the first resend and screened the retry in one turn. It had not yet found the first connection closed, so the answer counted as heard. A peer's resend counted only once it was reported, but a node's own counted at once.

## Fix
A node's own resend counts only once its reply has gone to the socket or been taken back.

## Test
`retry_that_arrives_with_the_commit_of_an_abandoned_resend_is_not_run` in the simulator's `resends.rs`. Without the fix, the write runs twice.

## Cost
Such a frame waits for one more turn.

## Attempts
The first script passed without the fix. On a follower the leader still drops the retry, and an idle leader notes its own resend only at the commit.
