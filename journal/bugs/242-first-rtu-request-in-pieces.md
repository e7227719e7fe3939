# 242: An RTU station's first request is refused if it is a vendor's and comes in pieces

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
Behind a serial server that passes on 8 bytes at a time, a login or a write of a file record closed the connection in 10 of 10 tries.

## Cause
Eight bytes that began none of four known RTU writes were taken for Modbus TCP, even where their header ruled that out.

## Fix
On a port that takes RTU, bytes that can't be Modbus TCP are waited on for as long as they could become an RTU request.

## Test
`a_first_rtu_request_without_a_known_layout_may_come_in_pieces` failed without the fix, and passes with it. The finder's script passes.

## Cost
On such a port, a few bytes of another protocol are treated like any unfinished request, and not refused at once.

## Attempts
The first one worked.
