# 332: An RTU request with a trailing byte gets no answer

## Found by
A model that tested the gate, and left it as a lead. Another confirmed it in a unit test.

## How it showed
A station's adapter added a byte behind an RTU request. The request was served, and its answer never came.

## Cause
The fix of [bug 226](226-rtu-station-stale-after-pause.md) discards a reply once any part of a newer request has come, and took that byte for one.

## Fix
One or two bytes that were read along with the request before them are no sign that the station has given up.
They still spoilt the next request on that connection, which became [bug 362](362-stray-byte-spoils-next-request.md).

## Test
`a_stray_byte_behind_an_rtu_request_is_no_newer_request_unlike_one_that_comes_later` fails without the fix and passes with it.

The fix of bug 389 made its later byte come after 150 ms. A second model read that change and found it as strict, since the byte is now checked both unread and read.

## Cost
A paused node that reads a request together with just the first two bytes of the next can send the old answer, if the rest has not come by then.

## Attempts
The first one worked.
