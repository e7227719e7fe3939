# 406: A resend that has timed out uses up the answer

## Found by
The seeded simulator, in seed 700407201 with `--scans`. A model traced it. It has not been shown on real processes.

## How it showed
A resend timed out on a node that was cut off, and was logged when the node came back. The node was cut off again 2 ms later, and the station's next try ran the write again.

## Cause
The node had reported its reply, which was silence. With the `resend` record, that looked like an answer that was heard, and the node had no time to say otherwise.

## Fix
The leader logs a resend as `duplicate` if its node has already reported a reply to it.

## Test
`resend_that_has_timed_out_does_not_use_up_the_answer` in the simulator's `seeds.rs` runs that seed, and fails without the fix. It is no script, so a change to the simulator can take it off this case.

## Cost
None that we know of.

## Attempts
A gap is left if the resend times out between its logging and its commit, and its node is lost after reporting that and before taking the answer back.
