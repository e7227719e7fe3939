# 4201: A TLS write with a reset or a damaged record behind it left no trace

## Found by
A model that tested the stations' side on real processes.

## How it showed
A station sent its first write with the end of its TLS 1.3 handshake, and closed with a reset. At most 1 of 20 was logged, and nothing counted the rest. With a FIN all 20 were logged.

## Cause
A read returned the socket's error although whole requests had been decrypted ahead of it. A handshake that met such an error was dropped with them.

## Fix
The plain text goes first, and the error waits for the read after it, as in TCP. A handshake that has brought plain text has succeeded.

## Test
`tls_write_ahead_of_a_reset_vanishes`.

## Cost
None.
