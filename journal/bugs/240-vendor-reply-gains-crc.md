# 240: with one request on each connection, a padded vendor reply gained a byte

## Found by
A model that tested 373e9f8.

## How it showed
An adapter's zero came 1 ms behind each reply. With `reuse_connections = false`, every vendor reply reached its station with a byte of its CRC.

## Cause
The node closed each connection before the zero came, and then took the quiet for proof that there was no padding.

## Fix
A spent connection stays open until the padding is known. Nothing is learnt from the time after a connection's end.

## Test
`padding_is_left_off_though_each_connection_carries_one_request` fails without the fix and passes with it. So does the script that found it.

## Cost
The first such connection lasts 5 ms longer.

## Attempts
None failed.
