# 362: A stray byte behind an RTU request spoils the next one

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A station's adapter added 00, FF or 00 00 to each request. The first was answered, and then the connection was closed.

## Cause
The fix of bug 332 left those bytes in the input, where they began the next request.

## Fix
They are set aside. They are put back only if the next request passes its checksum with them, or fails without them.

## Test
`the_checksum_tells_stray_bytes_from_the_start_of_the_next_rtu_request` fails without the fix and passes with it. The finder's script passes.

## Cost
None. Stray bytes still close the connection if they are read apart from their request, or together with the next.

## Attempts
Skipping any two bytes before a request would also delay the close after a broken frame, and give its tail a chance to pass for a request.
