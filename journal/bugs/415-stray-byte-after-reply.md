# 415: a stray RTU byte that comes after the reply spoils the next request

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
Nagle's rule kept the byte back until the reply. The next write then closed the connection. Release 0.3.0 does the same.

## Cause
`Padding::handle_reply` stopped looking for such bytes at the reply.

## Fix
Up to two bytes that come within 100 ms after the reply are set aside too. They are left off only if they make no request with the next read, and that read is exactly one request by itself.

## Test
`stray_bytes_that_follow_the_reply_do_not_spoil_the_next_request` fails without the fix and passes with it. The finder's script lost 14 of 96 writes before, and none after.

## Cost
None. **What is open** is that such a byte still spoils a next request that comes in pieces, or is read together with it. `nor_do_they_if_that_comes_in_pieces` is marked as expected to fail.

## Attempts
The first version also joined a request's first byte to a stray one that had come before the reply, and so closed the connection. Another model found that.
Refusing any byte after the reply in that case lost the second of two stray ones. Both are now kept, under the rule for those that come before it.
`a_request_may_come_in_pieces_behind_a_stray_byte_that_came_before_the_reply` covers both.

We didn't apply the looser rule for bytes that come before the reply. A station that sends byte by byte, and at once after each reply, would have every request read at a false offset too, where it could pass its checksum by chance.
