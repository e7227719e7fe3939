# Over HTTP/1.0, an answer that broke off passed for whole

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
With one of two cells down, `/api/log` gave status 200 and half of the writes, and the client saw no error.

## Cause
A late failure only ended the body, which is how every answer ends in HTTP/1.0.

## Fix
An answer to HTTP/1.0 is gathered first, so a failure gets its status. One of over 256 KiB or a minute is refused with 505.

## Test
`an_answer_that_breaks_off_is_no_success_in_http_1_0` in the admin port's tests.

## Cost
Long answers and `follow` need HTTP/1.1.

## Attempts
None.
