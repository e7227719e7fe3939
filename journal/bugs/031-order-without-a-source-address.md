# 31: without a source address, an old write undoes a newer one

## Found by
A model that had written none of the product, on commit 49e09ef. The manual had listed both cases as assumptions.

## How it showed
- The leader's path to a controller stalled for 0.6 s under "set 100", and the leader was paused or killed at that moment. The controller got 200 and then 100.
- The leader's cable stalled for 2 s, which is longer than `transit_max_ms`, and then delivered all that it held. The result was the same.

## Cause
A new leader ended its hold once the old one's machine had answered a ping. That ping never took the path on which the write lay.
A restarted node made the same mistake: it called its old write in doubt as soon as that had expired, which ended every node's hold.

## Fix
The first case is fixed. A hold ends only on proof of the write's fate, or once `transit_max_ms` has passed. The engine no longer pings peers.

**The second case is open.** No node can tell a dead machine from a cable that will deliver its packets later, and the controller accepts any write on a connection that it still has.
So a hold must either end at some time, and a longer stall then breaks the order, or never end, and one dead machine then stops a controller. A source address escapes this, and `transit_max_ms` sets the time.

Since no code can close it, a plant must now choose it. `qgate import` stops rather than make a cell without a source address, and `doctor` fails such a cell unless the file states `transit_max_ms`. Cells on loopback are exempt.
We thought of having `import` pick an address, such as the highest in the controllers' /24 that the list lacks. But a list of controllers doesn't name the routers and screens, and `import` often runs far from that network, so it can't ask.
`qgate init` still accepts such a cell, because a running plant needs it for every change.

## Test
The simulator's `no_write_overtakes_one_whose_path_stalls_just_as_its_leader_stops`. Its checker of order no longer excuses that case, so the random seeds cover it too.
The fault case `long_stall_reorders` shows what is open.

Some tests relied on the short hold. Those that bound the cost of a pause or a kill, or test a lease, now have a source address and the same limits, and `paused_leader` and `killed_leader` bound the cost without one.
Those that amend a doubt keep the leader away for 1.4 s, since a shorter absence now leaves no doubt.

## Cost
Without a source address, a paused or killed leader shuts each controller that had a write in flight until it is back, for up to `transit_max_ms`. It used to be about 5 ms. Other controllers are not affected.

## Attempts
We looked for a way in which the new leader could end the old connection at the controller. None was built, since none gives it evidence:
- A forged reset needs the old leader's address and, by RFC 5961, the exact sequence number, which depends on whether the write has arrived. Nothing acknowledges a reset.
- A forged SYN draws a challenge to the old leader's address. The new leader never sees it, and a paused node's kernel keeps the connection.
- An answered read on a new connection shows that the new leader's path works, and nothing of the old one's.

Taking over the old leader's address would cure all three, and that is what a source address is.

We then built the only other rule, that a hold ends on proof and never on time. `long_stall_reorders` passed with it, but only because "set 200" was never sent.
On real processes, a cell whose leader was killed with a write in its cable then took no write for that controller in the 15 s that we waited, and five of the simulator's 49 tests of stalls and failovers failed.
So we took it out. The two live nodes see the same thing whether that write is gone or will still arrive, and a cell must go on after the loss of one node.

No other rule is left, by this argument. Take two runs in which the leader loses power with "set 100" unacknowledged. In one the packet is lost, and in the other a switch delivers it at some time T.
Until T, the two live nodes and the controller have exactly the same inputs in both runs, so they act alike. If they send "set 200" in the first run, they do so in the second for any later T.
The order then holds only if something they did has made the controller refuse the old packet. Modbus has no request that ends another connection, and TCP accepts a segment by its addresses, ports and sequence number alone.
So it takes the old leader's address, or a device that evicts its clients. The half-close that settled [bug 193](193-rename-forgets-unread-write.md) is no help: it shows what the device has read, and not what is yet to arrive.
