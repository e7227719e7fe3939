# 3040: deferred polls fill a connection, whose writes then go unread

## Found by
A model that traced the writes lost at 3 halls. No release had the bug.

## Cause
A connection isn't read while it has 768 requests open. A station that never waits reaches that with deferred polls alone. Its writes then lay in the socket for up to 1.2 s, and were refused.
We infer that this is also why hot controllers once got no write for 2.5 s.

## Fix
A pressed loop refuses a connection's polls past 64 open. [Full nodes](../full-nodes.md) has the figures.

## Test
`deferred_polls_never_keep_a_connection_from_being_read` loses 3% of its writes without the limit.
