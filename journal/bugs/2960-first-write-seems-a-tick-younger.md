# 2960: a connection's first write seemed up to a tick younger than it was

## Found by
A model, as it read what remained of [bug 2703](2703-reset-at-the-timeout-earns-a-receipt.md). No seed has shown it.

## How it showed
In a test, a connection waited for 9 ms to be accepted, with a write in it. That write's answer was held up and then lost, and its station reset the connection at its timeout. The write got the receipt `closed`, so its retry would have run again, even at a `run_once` address.

## Cause
A new connection's proof began at the age that the kernel gives, in whole ticks of up to 10 ms. The fix for [bug 2702](2702-timeout-passes-for-a-brief-connection.md) allowed for that only in the 100 ms of a brief connection.

## Fix
The proof begins at that same earliest opening. That is a tick before the kernel's figure, or when the node last found no connection waiting, whichever is later. A proof that begins within a TLS handshake allows for the whole tick.

It is no assumption, since the node has the evidence that tells the two cases apart.

## Test
`nor_is_it_a_farewell_to_the_first_write_s_answer` in the crate `station`. The TLS handshake's tick has no test of its own.
