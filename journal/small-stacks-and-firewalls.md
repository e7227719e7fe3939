# Small TCP stacks and firewalls

lwIP is tested as it is. No Debian package has uIP or FreeRTOS+TCP, so the tests give Linux hosts their
quirks with nftables. They also imitate ufw's stock rules.

| problem | options | choice |
| --- | --- | --- |
| Any repeated SYN-ACK reset the connection, in case a cut had hidden a backlog. | A round trip of 1.2 s looks just like a cut of that length, so no count of repeats tells them apart. | The listener gives a handshake up after 3 s, which is the cut that the promise covers. |
| uIP ignores keepalive probes. | A FIN outside the window gets an answer, but repeated each second it would one day land inside. A ping to every silent station would miss a cut of TCP alone. | Only a station with no TCP options is pinged. |
| uIP ignores announcements. | It seldom asks for an address again, so listening for ARP requests finds few stations. | The nodes share the last 16 hosts of each address, and a new holder asks each for its hardware address. |
| ufw drops what the local table doesn't list. | Listing the address there makes the kernel answer ARP for it, unless the machine's first routing rule is replaced. | The firewall is the operator's, so `doctor` finds the fault and prints the rule. |
| A holder that was cut from its controller cost a station its whole timeout. | The lead moved after 60 ms, but the station still awaited the lost write's answer. Closing its connection would break the rule that a drop looks like a timeout. | The address moves too, which resets the station. |

The successor then still waited 650 ms in a test with `transit_max_ms = 60000`. It had added 1% of that
whole span for clock drift to the moment when the old leader's write expired, and each peer that passed
the word on pushed that moment out again.

## A trial with the real stacks
Debian's source of open-iscsi contains uIP. Its copy never updates an ARP entry, so we put that line back. We ran it by hand as the controller
and as three stations, beside two lwIP stations. Through two stops, three pauses, a kill and an unplugging, the busy stations' longest gap was 80 ms.
No registry that we reach has FreeRTOS+TCP. Its source agrees with the imitation in ignoring a SYN on an open connection, but we have not run it.

The trial found one bug that the imitation hid. An adopted connection scaled its window for a station that had agreed to no scaling, and so offered 63 bytes.

## Idle connections
A node that stops by plan describes each idle connection with `TCP_REPAIR`, and the next holder builds the same socket. The old kernel goes on
acknowledging until the node exits. A request that still arrives there gets a reset, since silence would have TCP deliver it 200 ms late.

A lost holder's connections still break. When a process dies, its kernel resets them before any peer can know. After a pause or a cut, only the lost
kernel knows whether it has acknowledged a request, and a station that waits for that answer is better off with a reset.

## Resets from a former leader
uIP takes any reset for its connection's ports, whatever the sequence number. A leader that may have a successor now closes its socket in silence.
Always doing so would have cost each planned handover a second SYN, and left a dead connection on the device after a full stop.
A reset that lies in a stalled link can't be recalled, and the kernel sends its own once a process has been paused for 5 s. Each costs one reconnection.

## A firewall on the holder
| option | verdict |
| --- | --- |
| `status` connects to each address | It may run on another network, or reach a retrofitted controller directly. |
| The peers send each other SYNs | That would cover the standbys too, but a firewall that admits only stations would look broken. |
| The holder sees SYNs on a packet socket, and gets no connection | Chosen. It needs a station to try, so a standby's firewall shows only after a move. |

## Fifteen ARP packets a second
No design that moves addresses by ARP can keep to that limit. Each address needs an announcement, and each small stack a request and a reply of its own.
A cell with four controllers and three stations takes about 40 packets, and half a hall takes 800. At 15 a second those would take 3 s and 53 s.
Pacing only the start would hide the limit until the first failover, so we left that too.

A hardware address that moves with each IP address would need no ARP, but port security and most hypervisors forbid it. A switch that inspects ARP
needs an exception for the nodes' ports in any case, and the manual says to lift the limit with it.
