# 319: Behind a NAT router, a machine that is switched off costs a healthy one its writes

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
Five or six writes were dropped as `late`, in two bursts. The fix of bug 90 had caused this.

## Cause
Both machines have one address. The probe walks through the dead one's connections, and the live one's traffic counts for nothing.

## Fix
Each connection of a machine with up to eight is probed in every round. Where one is probed for many, its silence has all of them probed at once, and one that answers takes its place.

## Test
`dead_neighbour_drops_writes` in `tools/faults/cases` was seen to fail before the fix and to pass after it.

## Cost
A silent machine gets a probe on each connection from its first silent round on. It used to get those only after 300 ms.

## Attempts
Moving on to the connection that was heard last was set aside. An idle live one may have been quiet for longer than the dead ones.
