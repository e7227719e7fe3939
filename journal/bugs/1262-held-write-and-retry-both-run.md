# 1262: a write that the network held up and its resend both run

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), under 10% of lost packets.

## How it showed
A write reached its node after 0.85 s, when its station had timed out and closed. It ran, and so did the same frame on a new connection. The second record had no `retry_of`.
A cut of 1.5 s does the same every time if it begins in the handshake, or hits one of a host's 12 connections. On a host's only, older connection the first write is dropped as `late`.

Under lost packets it also happened at a `run_once` address. And once the write came just before the timeout and its answer just after, so that a retry on the same connection crossed that answer and ran.

## Cause
No probe dates a write in those cases, which is the limit of bug 90. So it looks fresh, and the FIN behind it looks like a prompt close, which earns a receipt. The resend is then a new command.

## Three runs on one connection
A station that counted its ids tried a write three times on one connection, 0.8 s apart. A cut of 1 s and TCP's back-off held all three. The first came after 1.7 s, the other two together 12 ms later, and all ran.

The first had been answered by then, so the node logged the others as frames of a station that reuses its ids. The first one's receipt freed the second. The third ran since equal frames under a fixed id all do within 100 ms, which is bug 91.
Without a cut, the same order of frames ran three times in both of two trials, and three frames in one segment ran once. In another case the resend came first, and the held try ran behind it.

## Fix
None. The manual had said that the abandoned command can run, and now says that its retry can too, and that lost packets and handshakes count.

## Test
`held_write_and_retry_both_run` in `tools/faults/cases` is expected to fail every time. It did in 12 of 12 runs, side by side on a busy machine.

## Attempts
We first blamed the receipt for a prompt close. But both also ran when the station left its first connection open, since its TCP then took the answer. So ending that receipt would only narrow the fault.

## Later
[Bug 1305](1305-write-and-resend-both-run.md) has its fix.
