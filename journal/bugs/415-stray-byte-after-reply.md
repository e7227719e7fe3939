# 415: a stray RTU byte that comes after the reply spoils the next request

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
Nagle's rule kept the byte back until the reply. The next write then closed the connection. Release 0.3.0 does the same.

## Cause
`Padding::handle_reply` stops looking for such bytes at the reply.

## Fix
None yet. The checksum could decide there too.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
