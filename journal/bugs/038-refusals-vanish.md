# Refused and unread writes left no record

## Found by
A model that tested 49e09ef on real processes.

## How it showed
The last node of a cell refused 20 writes and was stopped or killed, and the chain never had them. A paused node closed reset connections with 1,091 writes unread, which were neither logged nor counted.

## Cause
Refusals waited for a quorum in memory alone. Closing a connection threw away what lay in its socket.

## Fix
A node without a quorum keeps its refusals, and its count of the rest, in its own log. Its next process proposes them under their old ids, so none is logged twice. A connection is emptied before it is closed, and the chain gets a count of its writes.

## Test
`writes_that_were_refused_without_a_quorum_outlast_their_node` and `writes_that_lie_unread_in_a_connection_that_is_closed_are_counted`.

## Cost
The data folder's format becomes 4. A node without a quorum flushes up to 40 times a second while it refuses writes.

## Attempts
None failed. A crash still loses the refusals of its last tenth of a second, and the writes that had gone to a leader and were in no log. Unread writes from a host that may not write are not counted, so that it can't fill the disk.
