# 1262: a write that the network held up and its resend both run

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), under 10% of lost packets.

## How it showed
A write reached its node after 0.85 s, when its station had timed out and closed. It ran, and so did the same frame on a new connection. The second record had no `retry_of`.
A cut of 1.5 s does the same every time if it begins in the handshake, or hits one of a host's 12 connections. On a host's only, older connection the first write is dropped as `late`.

## Cause
No probe dates a write in those cases, which is the limit of bug 90. So it looks fresh, and the FIN behind it looks like a prompt close, which earns a receipt. The resend is then a new command.

## Fix
None. The manual had said that the abandoned command can run, and now says that its retry can too, and that lost packets and handshakes count.

## Test
`held_write_and_retry_both_run` in `tools/faults/cases` is expected to fail every time. It did in 12 of 12 runs, side by side on a busy machine.

## Attempts
We first blamed the receipt for a prompt close. But both also ran when the station left its first connection open, since its TCP then took the answer. So ending that receipt would only narrow the fault.
