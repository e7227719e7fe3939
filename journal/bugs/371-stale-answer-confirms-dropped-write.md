# 371: after a cut, an old answer confirmed a write that the gate dropped

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A station that always sends id 0 was cut off for 0.6 s as the device ran its write. It gave up and sent another. When the cut healed, the node dropped that one as late, and its kernel delivered the first one's confirmation. The station took the second write for done, in 18 of 18 tries.

## Cause
The fix of bug 90 drops the writes that a cut may have held up, and keeps the connection. On a direct connection the stale confirmation also comes, but the second write then runs.

## Fix
While a connection is in doubt and its station silent, the node resets it if a reply lies unacknowledged in its socket, if the station speaks RTU or has just repeated an id.

## Test
The case `cut_keeps_old_confirmation` shows the fault without the fix, and passes with it.

## Cost
Such a station has to connect again after a cut of 300 ms that caught a reply.

## Attempts
A reset at the moment of the drop comes too late, since the kernel can repeat the old reply before the new write has arrived. Going by unacknowledged bytes alone would reset sound connections after a pause of the node, whose replies have only just left.

The first version also reset a connection that had carried only one request. Two other models found that this cost counting clients their confirmations. [Bug 408](408-first-request-stale-confirmation.md) is about a fixed-id station's very first write.
One of them also found [what the reset costs a patient station](396-reset-lets-retry-run.md).
