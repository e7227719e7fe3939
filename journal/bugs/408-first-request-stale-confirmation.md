# 408: bug 371 still shows on a connection's first request

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A cut of 0.55 s caught the answer to a fixed-id station's first write. Its second write was dropped, and confirmed by that answer. Release 0.3.0 runs the second write.

## Cause
`Connection::lacks_ids` is false after one request, so the connection isn't reset.

## Fix
A connection that has sent nothing but id 0 lacks ids from its first request on, as the rule for late answers already had it.

## Test
`a_first_id_of_zero_is_no_id` fails without the fix and passes with it. So does the finder's script.
The bug stays open for a fixed id other than 0, and the case `first_write_keeps_old_confirmation` is expected to fail.

## Cost
A client that counts from 0 has to connect again if a cut of 300 ms catches its first answer.

## Attempts
A station whose fixed id is 1 has sent the very bytes of a counting client when the node must decide, and its second request can come after the old answer has left. Each way to close that breaks something else.

- Resetting on every first request was the first fix of bug 371. It cost clients that connect for each job their confirmations, and their retries ran twice. They are far more common.
- Running the second write, as release 0.3.0 does, would make the confirmation true. But it would also run a command that the station has given up, which is bug 90. That was not built.
