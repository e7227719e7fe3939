# 1507: an early half close aborts a passed connection

## Found by
A model that had written none of the product, on the released program.

## How it showed
A client that ended its half before the controller's handshake was over got no data, in 5 of 5 connections.

## Cause
`shutdown` on a socket in SYN_SENT disconnects it.

## Fix
An empty send comes first, and waits for the handshake as any bytes would.

## Test
The case `early_half_close_aborts_passed_connection`.

## Cost
One system call at each half close.

## Attempts
None failed.
