# 389: A stray RTU byte in a segment of its own has the answer kept back

## Found by
A model that had written none of the product, as it tried the fix of bug 362 on real nodes.

## How it showed
An adapter sent 00, FF or CR LF 1 ms behind each request. The write ran, the station got nothing, and each of its three tries ran again. Release 0.3.0 answers.

## Cause
Such bytes counted as padding only if they were read along with their request. Otherwise they passed for a newer request, which gives up the reply.

## Fix
Up to two bytes are padding if they come while the station still awaits its reply: before that has left, and within the shortest timeout of 100 ms.
The kernel's time of the last data dates those that lie unread. The next request's checksum still tells whether any of them began it.

## Test
`stray_bytes_in_segments_of_their_own_cost_neither_the_reply_nor_the_next_request` fails without the fix and passes with it. So does the finder's script.
The test of bug 332 now waits 150 ms before the byte that stands for a newer request.

## Cost
None. A stray byte that came after the reply still spoilt the next request, which became [bug 415](415-stray-byte-after-reply.md).

## Attempts
Taking any two bytes for padding would read every request that comes byte by byte at a false offset too, where it could pass its checksum by chance.
