# 226: after a pause of its node, an RTU station gets another register's value

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A node was paused for longer than an RTU station's timeout, again and again. After one pause in about ten, a poll got the value of the poll before it.

## Cause
The fix of [bug 21](021-rtu-station-gets-stale-answer.md) compared a reply with the requests that the node had read. After a pause in the middle of a turn, a newer one lay unread in the socket.

## Fix
The node looks into the socket just before it sends an RTU reply, and discards the reply if anything is there. If that look took over a millisecond, it looks again.
A pause in the few instructions between that and the send is like a delay on the wire, which no sender can rule out.

## Test
`an_rtu_reply_is_not_sent_once_a_newer_request_lies_unread` in `stations/connection.rs` was seen to fail without the look and to pass with it. The first script found no wrong value in 120 pauses.

## Cost
One more system call for each RTU reply.

## Attempts
A single look is not enough, since a stop signal takes effect as a system call returns.
