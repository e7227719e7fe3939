# Addresses that the nodes move themselves

## The problem

Two faults had one cure. A write that lay in a stalled link undid a newer one in six of six trials,
and only a handshake from the same address and port proves that it can no longer arrive. And a station
that knows one address was out for 2-4 s with [keepalived](floating-address.md), which could also give
an address two holders.

## How to hold an address

A paused or dead node must not answer ARP. These were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| Assign the address to the interface, as keepalived does | The kernel answers for a paused or killed node. Each move waits for the kernel's routing lock. A retrofit is impossible, since the node's own packets for the controller would be delivered locally. |
| Assign it, and drop stale ARP with an eBPF filter that holds a lease | It cures only the first of those. |
| A local route, with `arp_ignore` | It changes a setting of the whole machine, and still allows no retrofit. |
| A local route that only a rule for incoming TCP and ICMP reaches, with ARP answered by the process | Chosen. ARP's own route lookup has no IP protocol, so it misses the rule. All three nodes keep the routes, and a takeover is one packet. |

The kernel then can't send from the address without a socket. For a source address that is wanted:
a former leader can't reset its successor. For a floating address it would turn a killed node's
refusal into silence, and a station's second SYN comes after 1 s. So a floating address is also
assigned to `lo`, and the local route that comes with that is deleted.

A former holder that is cut off from its peers can't learn of a move from the chain. Announcements
therefore carry the epoch, in the ARP field that requests don't use, and the lower epoch yields.

## What the chain must say

A handshake from the source address proves nothing about a write that was sent from a node's own. A
leader's word about which it used can be lost with it, so the chain records when the address comes into
use and goes out of use, and a leader sends no write against what is committed. The simulator catches
both ways of getting this wrong, and a leader that takes writes from a former holder.

A write names the epoch in which its connection was accepted. Comparing only the node's name would let
a command through after the address had gone away and come back. The first design also let connections
from before the first record stay. Ten of 2,000 seeds showed a node that had lost its disk serving in
that state, so the exception went.

## Each change's own gain

| change | before | after |
| --- | --- | --- |
| Tickle with a FIN, not a bare ACK, and tickle a controller that ignores a SYN (9941967) | In a hall of 42 cells the worst outage was 273 ms for a pause and 381 ms for an unplugging, over 5 of each. The controllers' kernel skipped 15% of its challenge ACKs. | 94 and 91 ms, over 4 of each |
| Hide an address from ARP while it is being added (b2ce729) | A starting node's kernel answered a peer's probe, and the address was reported as taken. | A test that asks every millisecond gets no answer. It fails without the change. |
| A stopping node's kernel goes on refusing for 250 ms (179aa9e) | In 1 of 50 stops a SYN met silence, and cost 1 s. | See the manual's figures. |
| A leader that holds a floating address keeps the lead (f5a922c) | A dropped write cost a station its 3 s timeout in 1 to 4 of 200 faults, in each of three runs. | None of 200. The machine was also less busy, so this is not its gain alone. |
| After a kill, move only when the old leader's last write has at most half a deadline left (9645f57) | Not measured alone. A station's first write waited about 45 of its 45 ms. | It has at least 20 ms to spare. |

## What I got wrong

- **The lead left the stations just after they had arrived.** The load that draws it is measured once a
  second, so the first node in succession took the lead back and then returned it. Each of those two
  handovers was another takeover that could drop a write. A leader that holds a floating address now stays.
- **A bare ACK is not a reliable tickle.** Linux answers one empty out-of-window segment per socket in
  500 ms, SYNs included. I knew that, and assumed that ours would be the first. A capture showed an ACK
  that had been overtaken by data on a veth using the answer up, 40 ms before the takeover. The nodes'
  own keepalive probes do the same to idle stations. Tests with one cell never showed it.
- **A leader's own trial can't find that a controller refuses the source address.** Followers reach
  the controller from their own addresses, so the lead went round every 0.45 s and no trial finished.
  Each node now counts across terms, and the chain keeps the finding. Accepting a connection and then
  closing it counted as a refusal at first. One seed in 200,000 then gave the address up over a run of
  stalls, so any handshake now clears the count.
- **A former holder's parting probe unsettled its successor.** Repeating the introductions made the
  address look untaken for a moment, and the leader dropped its connections.
- **`shutdown` on a socket that isn't listening is not harmless.** It fails, yet leaves a flag that every
  later connection inherits, and each of them read end-of-file at once.
- **A reset doesn't help every client.** pymodbus 3.17 and modbus-serial 8.0 wait out their timeouts
  on a connection that they know is dead. Only an answer would end that wait, and the gate invents none.

## Not built

IPv6 needs neighbour discovery in place of ARP, and nothing else would change. Addresses aren't spread
again after a rolling restart, since that costs every station a second broken connection.

# Silence proves nothing

## The problem

Five faults on running nodes had one cause: silence, or a count of failures, was taken for evidence.

| fault | what was taken for evidence |
| --- | --- |
| A link that flapped for 25 s cost a cell its source address, and a later stall reordered writes. | Three failures from the source address, each just after a success from the node's own |
| A follower that could send but not hear drew all stations away for 8 to 10 s. | 2.5 s without an answer to its probes |
| A controller that rebooted before its cable was moved lost its address for good. | The same |
| A node with its second cable in the stations' switch wrote to the gate, and logged `forwarded`. | An answer from whoever had the address |
| With `ip_forward=1`, Modbus over UDP reached a controller unlogged. | That a node's machine isn't a router |

## Choices

- **The fallback from the source address is gone.** No threshold separates a flapping link from a
  firewall. Only an operator can exempt a device, and the chain says so in a record of its own, because
  a successor must know which writes its handshake ends.
- **Without the fallback, the lead would go round for ever** when a firewall blocks the source address,
  since each follower's trial from its own address passes. A passed trial now clears a node's failure only
  after 0, 1, 3, 7 and up to 63 s, by the number of times that it has led in vain. Never clearing it would
  have shut a node out for a minute after one glitch.
- **A probe counts as missed only if another host was heard after it.** Any ARP packet will do. On a
  quiet network the node asks two of its peers, controllers or stations. Demanding a reply to our own
  request would prove more, but the last node of three may know no host that is still running.
- **A holder answers every use of its address by a lesser node.** It used to answer only announcements.
  The deaf node won with its requests to each station, which carry no epoch and which it repeated ten times.
- **A wrong cable shows itself:** the node hears its own probe on its other interface. It then withdraws
  its route to the controller. Refusing connections from source addresses alone would have missed a
  cell that has none, since the plant file doesn't list the nodes' second addresses.
- **Forwarding is stopped by a rule for packets that didn't start on this machine,** and a table of
  blackhole routes. ([nftables has replaced those](forwarding.md).) Turning `ip_forward` off would fight with whatever software turned it on.

After these changes the deaf follower's stations had a longest gap of 90 ms on a busy machine, and none
of four cells lost its source address under the flapping link.
