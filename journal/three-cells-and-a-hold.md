# Why three cells had most of a plant's loss

## Problem
In each flood of the whole plant on separate machines, three cells had about three quarters of 1,000 lost writes. Those cells had no source address,
and the machines stall for 20 to 70 ms.

## Cause
We gave a leader faults of 60 ms on one machine, six of each kind.

| fault | a station's longest outage, ms |
| --- | --- |
| A pause | 67 |
| All that it sends is held, and then released | 38 |
| Its packets are lost | 1,043 |

A write that is unacknowledged at its deadline holds its controller on all three nodes. Its sender soon proved the connection dead with a handshake, but
that ended only its own hold. The successor saw the outcome `in_doubt`, which rightly ends no stall, and waited out `transit_max_ms`.
At 100 writes a second for each controller, a cell with two or three such writes loses 200 to 300. That fits the plant's figures, but the plant's
own records were gone, so we haven't shown that it was the only cause.

## Choice
The sender tells its peers of the proof, and they remember it until a later write is answered, since a third node may repeat its older word of the stall.
Letting any `in_doubt` end the hold would be unsafe, because a node that knows nothing of the stall can log that outcome.
