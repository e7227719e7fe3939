# 405: A node that is catching up refuses a resend

## Found by
The seeded simulator, in seed 700298086. A model traced it. It has not been shown on real processes.

## How it showed
A node lost power under a write that ran. The resend came through a node that had just restarted, found no quorum, and got exception 10.

## Cause
That node had a leader, so it trusted its own search for the original. But its log had yet to catch up.

## Fix
While a node is catching up, a write that may be a resend gets silence if it is dropped.

## Test
`node_that_is_catching_up_refuses_no_resend` in the simulator's `seeds.rs` runs that seed, and fails without the fix. It is no script, so a change to the simulator can take it off this case.

## Cost
A new command that opens a connection there gets no exception 10 either.

## Attempts
None failed.
