# 408: bug 371 still shows on a connection's first request

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A cut of 0.55 s caught the answer to a fixed-id station's first write. Its second write was dropped, and confirmed by that answer. Release 0.3.0 runs the second write.

## Cause
`Connection::lacks_ids` is false after one request, so the connection isn't reset.

## Fix
A connection lacks ids until it has changed its id, by [the one rule for ids](../one-id.md). A first fix covered only id 0.

## Test
The case `first_write_keeps_old_confirmation` and `a_connection_lacks_ids_until_it_has_changed_its_id` fail without the fix and pass with it.

## Cost
Any client has to connect again if a cut of 300 ms catches its first answer. It loses that confirmation, and its retry gets silence.

## Attempts
A station whose fixed id is 1 has sent the very bytes of a counting client when the node must decide, and its second request can come after the old answer has left. Each way to close that breaks something else.

- Resetting on every first request was the first fix of bug 371. It cost clients that connect for each job their confirmations, and their retries ran twice. A node now lists an answer that its reset discards, so the retry no longer runs.
- Running the second write, as release 0.3.0 does, would make the confirmation true. But it would also run a command that the station has given up, which is bug 90. That was not built.
