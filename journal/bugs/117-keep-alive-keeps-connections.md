# 117: with `keep_alive_ms`, further connections never close

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
Fifty seconds after one burst of polls, the node still held all six of a device's connections.

## Cause
A further connection was closed after 30 s without any request, and the keep-alive reads counted as requests.

## Fix
Only a station's poll renews a further connection. It still gets keep-alive reads until it closes, since the device would otherwise drop it first.

## Test
The line's `keep_alive_reads_keep_no_further_connection_open`.

## Cost
None.

## Attempts
None failed.
