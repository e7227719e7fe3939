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

## Cost
A client that counts from 0 has to connect again if a cut of 300 ms catches its first answer.

## Attempts
The first one worked for id 0. A station whose fixed id is another still looks like a counting client at its first request.
