# A holder asks its peers about silent stations

## The problem
A node that was cut from its stations alone kept their addresses until [they asked for them in vain](asking-in-vain.md). Linux asks only when its ARP entry has gone stale, so a third of a hall got no write for 46 to 61 s, and `status` was content ([bug 2542](bugs/2542-connected-stations-wait-for-arp.md)).
The holder had known within half a second, from the probes that [date its stations' writes](a-write-proves-its-age.md). It lacked only the evidence that another node would do better.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| Move any address whose stations are silent | Each unplugged panel and each cut of a ring would reset connections that TCP would have carried on. |
| Peers begin a TCP handshake with the station | It would see through routers and filters. But Windows drops it, and so do most panels' firewalls. |
| Peers probe each silent host by ARP, three times | When the stations' switch loses power, all three nodes would send bursts, and a switch that inspects ARP would shut all three ports. |
| Peers probe one host, and an answer moves the address | A router answers for a station whose own link is down. And a cut of all three may heal between the holder's last probe and the peer's. |
| **Peers probe one host. If one is answered the holder probes it too, and gives up each address whose stations are all silent still** | Chosen. |

One host is evidence enough for all addresses, since an address whose stations are all silent serves nobody, and a needless move costs it only a reset. A node sends four such probes a second at most. It reuses the flag by which a peer already drew an address, so the protocol gained one message.

## Figures
These are single runs of a debug build on a very busy machine.

| | before | now |
| --- | --- | --- |
| Until one connected station is served again, with a second for its own attempt to connect | not in 20 s | 1.0 s in ten runs of ten |
| The same, with `station_timeout_ms = 3000` | not in 20 s | 2.0 s |
| Writes that a hall lost when a node's packets to the stations were cut for 10 s | 28,909 with 0.6.0 | 2,326 |
| When theirs to it were | 29,459 | 2,765 |
| The longest gap at a controller in those two | 10 s | 847 and 1,425 ms |

The simulator's cuts end within a second.

## What failed
- On real processes the first version took 1.5 s, or never acted. We blamed the budget for probes, and let one host's evidence free all of a loop's addresses. That helps, but the cause was another: a holder remembers a station's ARP question for 5 s, and that memory hid the failed search. The simulator has no such memory.
- Where the holder still hears its stations, they reset their connections after a second. An address that hadn't moved by then had no station left to call silent, and stayed for the whole cut. Its search now goes on.

## What stays open
A filter that passes ARP answers the holder too ([bug 1388](bugs/1388-cuts-that-stop-a-cell.md)). Stations that get no probes, or share their address with one that is still served, wait for their ARP entries.
A node that has given an address up takes none for ten minutes, so a cut of a second leaves the hall on two nodes for that long.
