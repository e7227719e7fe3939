# 1263: a former holder's reset lets a resend run again

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), in its third round.

## How it showed
A node was cut from both peers, and its floating addresses moved. As the cut healed, a station's connection to the new holder was reset 5 ms after a write. The write ran, and so did its resend.
With such cuts as the only fault, 6 commands ran twice in 244 cuts. Their stations spoke TCP and TLS, and the first one's RTU.

## Cause
A packet recorder showed the reset coming from the former holder, either up to 55 ms after the cut or while it took addresses as a lone node (bug 439). The station's kernel then met the true holder's answer with a reset of its own.
That node had seen no fault, so it took this for a prompt close, and gave the write a receipt.

## Fix
None yet. A reset at a floating address could earn no receipt while a peer is out of touch, or has just been. That would widen bug 474.

## Test
None in the repository.
