# A handed-over connection forgot its opening id and its framing

## Found by
Four models that tested 49e09ef, each by itself.

## How it showed
After a planned stop had passed an idle connection to another node, three things went wrong on it.

- A client that starts its ids afresh had new commands confirmed from the log after the next crash. They never ran.
- The resend of the first write after the handover ran twice.
- A Modbus TCP station of an RTU controller had a few of its frames read as RTU.

## Cause
`IdleConnection` held only what the kernel needs. The new holder took the next frame for the connection's first, and so took its id for the opening one and chose the framing again.

## Fix
`IdleConnection` also carries the number of requests, the first id and the framing, and `Connection::resume` takes them over.

## Test
`a_connection_that_is_handed_over_keeps_its_opening_id_and_its_framing`, in `node/src/stations/connection.rs`.
The finder's script for the framing gave the line too little time after a change of leader, so an adapted copy was run. It waits until each unit is served, on connections of their own.
A second model read that copy and ran it. The requests that it judges are unchanged. It passes, and fails on 0.3.0 with 3 of 4 writes. It no longer bounds how soon the line is served, which the test of bug 265 does.

## Cost
The peer protocol changes.

## Attempts
None failed.
