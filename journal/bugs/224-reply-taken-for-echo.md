# 224: an RTU reply that began with its request was taken for an echo

## Found by
A model that tested 373e9f8.

## How it showed
A status that equalled the first byte of its request's CRC was never passed on. The line then believed in an echo, and swallowed the confirmations of writes.

## Cause
A frame with a zero behind it passes its CRC, so a reply that is one byte longer can begin with the whole request. Any such input counted as an echo.

## Fix
Unless an echo is expected, input that begins with the request is read as a reply if it can be one of the right length.

## Test
`a_reply_that_begins_with_its_request_s_bytes_is_no_echo` fails without the fix and passes with it. So does the script that found it.

## Cost
None.

## Attempts
None failed.
