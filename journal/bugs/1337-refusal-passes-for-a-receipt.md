# 1337: the feed takes a receiver's refusal of its certificate for a receipt

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A server of Node.js that didn't trust the feed's certificate took the batch from its socket and closed. The feed exited with 0, and 20 writes never reached the SIEM.

## Cause
Under TLS 1.3 the refusal comes after the handshake, and this one has no alert. A bare close counted as a proper one.

## Fix
With `--client-cert`, the feed gives the receiver a round trip and 50 ms to refuse before it sends. A bare close counts only if the receiver then keeps an empty connection open, for a second and twice its handshake's time.

## Test
`a_bare_close_is_a_receipt_only_from_a_receiver_that_keeps_an_empty_connection` in `tests/audit/receivers.rs`.

## Cost
50 ms for each batch with a certificate. A second and one more connection for each batch to a receiver that sends no `close_notify`.

## Attempts
The wait alone would only make the race rarer. Demanding `close_notify` would shut out the receivers that never send one.
At first the empty connection had to outlast the batch's own time. Another model showed that a slow receiver with a limit on idle connections then got the same batch for ever.
It also measured only 7,000 lines a second to such a receiver, which is less than a flood. So batches over TLS may now grow to 32 MiB, from 4.
A third model then lost lines to a receiver that takes 2 s to refuse. So the empty connection must now also end promptly on the feed's close, or outlast the batch. This is still a judgement by time, which a refusal whose delay varies can fool.
A fourth lost lines again, since only one of those two times included its handshake. Both now count from the handshake's end, and `slow_handshake_loses_feed_lines` failed without that.
No rule on evidence was found. Such a receiver reads and closes alike whether it stores a batch or not.
