# Lost packets between nodes

## The problem

Every figure had come from a perfect network. A model that tested release 0.4.0 dropped packets between a hall's three nodes. At 5%, the normal load lost 43% of its writes and the lead kept changing.
At 1%, a flood lost 0.85 to 2.5%. TCP waits 200 ms to repeat a lone segment. That is four deadlines, and ten times the silence after which a peer is taken for lost.

## The options

| option | result |
| --- | --- |
| CUBIC in place of BBR, or thin-stream timeouts | They made no clear difference. |
| `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` at two ticks | Commit 09c2951, and *timers* below. They need Linux 6.15, which Debian 12 and 13 lack. |
| A route with `rto_min 1ms quickack 1` | It works on old kernels, and lost 0.3 to 0.9% of a flood's writes at 5%. It sent 60% more segments, and qgate would have to keep a route to each peer. |
| A prototype that relayed all bytes by UDP | It lost no write. But it fails behind a firewall that passes only TCP, and needs its own handshake, its own sign of a dead process and its own congestion control. |
| QUIC, by quinn-proto | We didn't build it. It would give the stream and the loss recovery. But we would still need all of the TCP path for those firewalls, a way to steer datagrams to their loop, and a congestion controller that bears random loss. |
| TCP first, and datagrams on evidence of loss | Commit d0c444a, and *conduit* below. We took it. |

The conduit gives each byte of the TLS stream a place, so that it can come by either way. TCP still does the handshake, reveals a dead process and carries a sound network's traffic.
The UDP socket has the connection's own addresses and ports, so nothing is negotiated, and the kernel finds the right loop. Each datagram has a tag under a key from the TLS session, since one wrong byte would end the link.
Datagrams have at most 1,200 bytes. If even those vanish, the stream returns to TCP after three tries, so there is no search for the MTU. The short timers stay, for plants that block UDP.

## Measurements

A hall ran in network namespaces on an idle machine with 32 AMD EPYC cores, built without LTO, with its folders in memory. Packets were dropped at random, each way, on all three links.
An *old* kernel is one that was made to refuse the two options. A range covers three windows of 5 or 6 s. Nodes had two cores at the normal load, and four in the flood.
The floods compare commits 70e1a52 and b6e91a2, between which other things changed too.

| writes lost; elections | timers | timers, old kernel | conduit | conduit, old kernel |
| --- | --- | --- | --- | --- |
| Normal load, 5% | 0.11 to 0.33%; 0 | 31 to 38%; 1,190 to 1,338 | none; 0 | none; 0 |
| Flood, 1% | 0 to 0.057%; 0 | 0.9 to 2.3%; 0 | none; 0 | none; 0 |
| Flood, 5% | 0.27 to 1.0%; 0 | 29 to 36%; 457 to 576 | 0 to 0.025%; 0 | 0 to 0.025%; 0 |

| on a sound network | timers | conduit |
| --- | --- | --- |
| Normal load: median ms; cores | 1.8 to 2.1; 2.4 to 2.6 | 1.9; 2.5 to 2.6 |
| Its packets a second; MB a second | 18,300 to 20,100; 3.6 to 3.8 | 19,600 to 19,800; 4.1 to 4.2 |
| Flood: median ms; cores | 3.7 to 10.4; 6.3 to 6.4 | 6.7 to 11.3; 6.3 to 6.4 |
| Its polls lost | 0 to 0.5% | 0 to 4.4% |
| The other nodes' writes lost in the second after a kill | 0 to 0.08% | 0 to 0.23% |

So the conduit costs 24 bytes a packet, and a link sends two small datagrams a second each way. In one run on a busier machine, it lost no write of the normal load at 15%.

**Two cores of that machine can't carry the flood at all.** Both designs lost 31 to 66% of the polls and up to 4.4% of the writes without any lost packet.
At 1% the first conduit lost 0.5 to 10% of the writes there, and at 5% from 1 to 32%, once with 45 elections. The timers lost 1.8 to 6.1% at 5%. We haven't repeated that after the first two changes below.

## What failed

- **We guessed that a detour needs no batching,** since it's rare. On those full nodes it sent 8,900 packets a second where TCP sent 5,000. With segmentation offload, a full node sends no more than with TCP.
- **One window can't serve a full link and a bad cable.** With a floor of 16 KiB, bulk offered a slow link 1.5 times its capacity. When each loss could take it lower, one lost turn throttled a crowded node's flood. It's now the lesser of two limits, of which only heavy loss lowers the second.
- An acknowledgement that came by TCP counted as proof that datagrams worked. It doubled the time to leave a detour that a firewall had just blocked, to 16 ms.
- The pause between repeats outlasted the outage that had lengthened it, so a cut of 150 ms cost 186.
- A test that cuts only TCP on the peer port no longer cuts a link, and may pass without its fault. It must cut UDP too.

## A bad cable

A node's cable is *bad* if both of its links lost packets in four of the last 64 seconds, and until one of them has lost none for that long. Its leads go to a peer that has a clean link.
So loss everywhere, or on one link alone, moves nothing. We count seconds and not packets, because a burst proves nothing, and a node without leads sends and loses fewer.

These are single runs at the normal load, with 5% loss on one node's cable and no floating addresses, on a busy machine.

| | it keeps its leads | it gives them away |
| --- | --- | --- |
| All writes: lost; unconfirmed | 0.044%; 0.10% | 0.022%; 0.022% |
| Those of the other nodes' stations | none; 0.067% | none; none |

The gain is small, since lost packets to prompt controllers are repaired too. We expect more with devices that can't be coaxed, and haven't measured that. The cost is that two nodes lead for three.
**Floating addresses stay.** Moving one resets its stations' connections, which makes them retry, and the bad cable only delays about 1% of the writes past 50 ms.
