# 3343: an heir runs a write late that had waited in a stalled cable

It is open, and needs `on_failover = "keep"`.

## Found by
The simulator's `--keep` seed 954019428 at commit 98628d97, as one of about 13,000 on the last day. `KeptInTime` fails.

## How it showed
The holder's cable stalled for 55 ms, and a station sent a write into it at 590 ms. The holder was killed at 611 ms, and an heir took the connection at 635 ms. The station's TCP repeated the write at 643 ms. It ran 59.6 ms after it was first sent, and the log says that it waited 7.6 ms.

## Cause
It isn't traced. The stall ended at 641 ms, between the heir's proof and the repeat. The former holder's last reply then reached the station, and all the held segments reached the former holder. We suspect that the heir took the repeat for a first sending.

## Test
None yet, since any change to the logic moves the seed.
