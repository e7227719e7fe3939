# 1263: a former holder's reset lets a resend run again

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), in its third round.

## How it showed
A node was cut from both peers, and its floating addresses moved. As the cut healed, a station's connection to the new holder was reset 5 ms after a write. The write ran, and so did its resend.
With such cuts as the only fault, 6 commands ran twice in 244 cuts. Their stations spoke TCP and TLS, and the first one's RTU.

## Cause
A packet recorder showed the reset coming from the former holder, either up to 55 ms after the cut or while it took addresses as a lone node (bug 439). The station's kernel then met the true holder's answer with a reset of its own.
That node had seen no fault, so it took this for a prompt close, and gave the write a receipt.
A recording of ARP showed why both nodes can draw the station: the former holder can't hear its successor, so it keeps the address until some tens of milliseconds after the cut. We didn't catch the packet that draws a station as a cut heals.

## Fix
In part. A reset at a floating address earns no receipt during the first 10 s of a peer's silence, or for 1 s after its return. A stall too short to move an address doesn't count, nor does the absence of a process that was seen to end.
Later in a cut the resend still runs twice, as the case below showed with a cut of 12 s.
Short cuts under load still show it too: 2 commands ran twice in the first 191 cuts with the fix. Neither first try had a receipt. Both had the id 0 and were resent within 100 ms, so they seem to have passed by the rule that runs such frames if their node was calm. That rule doesn't ask whether a peer is astray.

## Test
The case `former_holder_frees_resend` times both nodes' announcements itself. The write ran twice in 4 of 4 runs without the fix, and once in 4 of 4 with it.
`a_peer_is_astray_around_a_cut_but_not_after_a_short_stall_or_its_end` checks the bounds.

## Cost
It widens [bug 474](474-reset-close-swallows-repeat.md). Two seconds into a cut, a station with a fixed id gave one command twice at a floating address, and closed with a reset each time. Both ran before the fix, and only the first does now.
A program that counted 300 ids, closed so and was run again lost its last write too. It got silence, and no false confirmation.

## Attempts
Our first form measured the absence from the link's latest loss, so a link that flapped as it healed ended the doubt. With it, 2 commands ran twice in 381 cuts. Both had the receipt `closed`. We blame the flaps, but didn't record one.
The others were weighed by reasoning.

| option | why not |
| --- | --- |
| Count a reset only if the answer was acknowledged | That answer is `Delivered` already. A station that closes with a reset would lose its repeats on a healthy cell. |
| Tell the two resets apart | A program's reset acknowledges the answer, and one that the answer draws has no ACK flag. That is true evidence, and would end bug 474 too. But a socket doesn't show it, so the node would have to capture resets. It is the one to try next. |
| Doubt every reset while a peer is silent | A machine can be off for days, and such stations would lose their repeats for as long. |
| Doubt resets once a rival's ARP is heard | The cut hides that too. |
| Have a lone node give its addresses up | It can't tell a cut from the loss of two nodes, after which polls must go on. See bug 439. |

## Later
[Bug 1305](1305-write-and-resend-both-run.md) has its fix.
