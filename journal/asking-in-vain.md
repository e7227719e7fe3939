# How a holder learns that its stations can't reach it

This rule now serves addresses that have no connection, or one that still works. [A quicker one](silent-stations.md) serves the rest.

A holder that was cut from the stations alone kept its floating address until somebody stopped it ([bug 1388](bugs/1388-cuts-that-stop-a-cell.md)). It hears silence, which is also what idle stations send.

But a station that gets no answer broadcasts ARP about once a second, and the other two nodes hear that.

| option | result |
| --- | --- |
| Give an address up when all its connections time out. | Not built. A station that loses power looks the same, and would move its addresses each time. |
| A peer takes the address when it hears repeated questions. | Not built. `arping` or a monitor would move it, and reset sound connections. |
| The holder gives it up if it has no connection, a peer hears three questions, and it hears none. | Mended a cut in both directions. It missed one that loses only the holder's packets. |
| The same, but a holder that hears a second question asks back, and counts as in touch only if that host answers. | Mends both. In the control, a host that asked twice a second for 12 s moved nothing. But a model that tried it showed that a deaf host made two sound nodes give an address up in turn, which reset a passed connection. |
| Every node probes a host that asks again. A peer draws the address only if that host has answered it, and not the holder. | Mends both, and a deaf host moves nothing (`deaf_host_moves_address`). Chosen. |

The same model found that a holder was unseated by its own machine's questions, which only its peers hear. So no node counts as an asker (`own_machine_moves_address`).

A node that has given an address up draws none this way for ten minutes, so stations on both sides of a split can't keep it moving. A passed connection doesn't hold the address, since a station's writes have stopped.

A holder with any connection at first kept the address, since nothing showed that a peer reaches that station. A firewall that passes ARP gives the peers no evidence at all. `status` names that case, and it stays open.

A second model showed two cuts that the last rule misses and the one before it mended. A host's answer never expired while it kept asking (`old_answer_keeps_address`). Nodes now go on probing such a host, and three questions without an answer end its effect. That costs each node a probe about once a second, for as long as the host asks.

In the other cut, a host that ignores probes from 0.0.0.0 drew no address (`probeless_station_keeps_address`). Probes now come from the node's own address. The simulator models no probe.

A third model found what the steady probes broke ([bug 1880](bugs/1880-steady-askers-take-every-probe.md)). Hosts now take turns, and only a probe that was sent can count as unanswered.

## A holder that serves another station
It has its peers probe the host of each of its connections, a quarter of a second apart. That takes no new message, since a peer that gets no answer stops saying that the address is sought.
If all are answered, the address moves by plan, and the served stations keep their connections. Where those can't go along, as with TLS, they are reset after 2 s.

We also weighed a move on trial, with no probes. But if each of two stations reached only one node, they would take turns to be cut off.

## What stays open
| the holder keeps its address | the history that looks the same to all three nodes |
| --- | --- |
| A filter in the switch passes ARP and drops TCP (`firewalled_holder_keeps_address`). | A host has asked for the address, got its answer, and has nothing to send. No node gets any other packet. |
| It is cut from one station, and one of the peers that hear that station is cut from another. | There is none. The address could go to the third node, but the holder can't choose its successor. |
