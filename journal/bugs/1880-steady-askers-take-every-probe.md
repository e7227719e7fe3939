# 1880: hosts that keep asking for one address hide a station that is cut from another

## Found by
A model that had written none of the product, on real nodes. A repair of [bug 1388](1388-cuts-that-stop-a-cell.md) had caused it.

## How it showed
Two stations kept asking for a controller that was switched off. Another address's holder was then cut from its station, and kept the address for over 93 s. Before that repair it took 4 s.

## Cause
A node probed the first two hosts that asked in each second. Since the repair, a host that has answered is probed again, so the same two took both places for good.

## Fix
The host that has gone longest without a probe gets the next one, at the same rate as before. A host counts as out of touch by the probes that it has missed, and no longer by its questions, or a long wait for its turn would unseat a sound holder.

## Test
`hosts_that_keep_asking_for_one_address_leave_a_turn_for_another_host`. The finder's station is served after 4 s again.

## Cost
Among N steady askers, a host that has answered before is found to be cut off only after three turns, which take 1.2 N seconds.

## Attempts
The first one worked.
