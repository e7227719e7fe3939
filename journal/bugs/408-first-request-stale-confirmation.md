# 408: bug 371 still shows on a connection's first request

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
A cut of 0.55 s caught the answer to a fixed-id station's first write. Its second write was dropped, and confirmed by that answer. Release 0.3.0 runs the second write.

## Cause
`Connection::lacks_ids` is false after one request, so the connection isn't reset.

## Fix
None yet. A first id of 0 could count as no id, as it does in `LateAt::of`.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
