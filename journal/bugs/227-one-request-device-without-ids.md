# 227: a device without ids that read one request on each connection was never served

## Found by
A model that tested 373e9f8.

## How it showed
None of its polls or writes was answered, and `status` named other settings than the cure.

## Cause
The line drew that conclusion from three silences on one connection. Without ids the first silence ends the connection, and the probe used up the next one.

## Fix
Three connections in a row whose second request times out lead to the same conclusion. A late reply starts the count again, since it shows a stall.

## Test
`a_device_without_ids_that_reads_one_request_on_each_connection_is_served` fails without the fix and passes with it. The script that found it now gets 22 of 24 answers, where it got none.

## Cost
Up to three requests are lost while the line learns this.

## Attempts
Without the exception for late replies, a run of stalls put a sound device on one request for each connection.
