# 4320: `status --can-stop` takes a ping for a connection

## Found by
A model that tested the operator's tools, as a part of bug 4073.

## How it showed
A cell has no source address, and its controller admits only the leader's own address. The command lets the leader stop, and no write passes until it is back.

## Cause
A follower knows only that the controller's machine answers.

## Fix
None yet. These were weighed, and none was built:

| evidence | why not |
| --- | --- |
| A trial connection from a follower | Many devices evict their one connection for it, as bug 1359 found. Even a bare SYN can take a small stack's last slot. |
| A connection that the follower has had before | A healthy follower may never have led, so a sound cell would never get its yes. |
| A trial handover before the yes | It is harmless in a sound cell, and the likeliest fix. In a faulty one the question itself would cost writes, so it needs more than a viewer's token, and must not be repeated by a loop. |

## Test
`can_stop_trusts_a_ping` is expected to fail.
