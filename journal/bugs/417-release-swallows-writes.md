# 417: writes that arrive while a release waits get no record

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
For up to 3.5 s they got no record, exception or reset. None ran. This came with the fix of bug 380.

## Cause
A closing cell ignores requests while its connections are still open.

## Fix
Such a write is screened as a possible resend, and is otherwise dropped and logged as `leader_lost`, like the writes that were queued.
A release no longer waits for the chain to have those records, since the cell goes on replicating.

## Test
`a_write_that_arrives_while_a_release_waits_is_refused_and_logged` in `crates/qgate/tests/node/release_order.rs` was seen to fail without the fix. The finder's script passes.
In 30 releases under seven busy stations, each took under 0.6 s as before, and every write that ran was answered.

## Cost
For a minute after a release, `qgate status` counts more writes as dropped.

## Attempts
Treating them as denied writes would have skipped the screening, and could have refused the resend of a write that ran.
The first fix still charged them to the budget of denied writes, so only about 115 were logged. Another model found that. The test now sends more, and was seen to fail with that fix.
