# 474: a station that closes with a reset can't repeat a confirmed command after a fault

## Found by
A model that was asked to break the last fixes, on real nodes. The fix of [bug 467](467-holders-blip-lets-retry-run.md) had caused it.

## How it showed
A station had its write confirmed, and closed with `SO_LINGER` 0. Any node had been lost or had stalled under that write. The same frame on a new connection, 2 s later, got silence and was logged as `duplicate`.

## Cause
A reset doesn't acknowledge the answer that its sender has read. After a lost peer, a node takes an unacknowledged answer at a close for one that never arrived.

## Fix
[The judge of repeats](../repeats-from-the-chain.md) takes a close within 100 ms of the write or of its answer for a receipt. It doesn't if the gate held the answer up by 100 ms, if a fault came just before a close ahead of the answer, or if a floating address may have moved. The reset may then be a station's that never read it, so the repeat is still held back.

## Test
The cases `reset_close_swallows_next_command` and `reset_close_swallows_next_run` failed before that judge.
The first missed its deadline of 50 ms in 5 of 120 runs on a very busy machine. It now runs ahead of other work, and passed 60 of 60.

## Cost
None.

## Attempts
We didn't undo the fix of bug 467, since a command that runs twice is worse than one that is refused for a while. A station that timed out and one that has read its answer can send the same reset.
