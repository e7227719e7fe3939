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
FIGURES

## What stays open
A filter that passes ARP answers the holder too, and an address with one station that is still served stays where it is ([bug 1388](bugs/1388-cuts-that-stop-a-cell.md)). Stations that get no probes, over UDP or in `unprobed_hosts`, still wait for their ARP entries.
A node that has given an address up takes none for ten minutes, so a cut of a second leaves the hall on two nodes for that long.
