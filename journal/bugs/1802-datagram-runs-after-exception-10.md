# 1802: a kept datagram ran after its retry had got exception 10

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A first try waited for ARP. Its retry at the next node got exception 10, and the first try ran 0.7 s later.

## Cause
A refusal bars only connections that are older than the refused try, and a datagram opens its session as it arrives.

## Fix
Any datagram counts as coming on a connection that is 3 s old.

## Test
The case `kept_datagram_runs_after_exception_10` shows the run before the fix, and none after it.

## Cost
For 3 s after exception 10, a UDP station can give that command again only from the same port and to the same node.

## Attempts
Giving UDP stations no exception 10 would also be true, but would withdraw it from plants that rely on it.
