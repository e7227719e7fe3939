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

An idle client's first request after a move still fails. Only moving the connection itself, with
`TCP_REPAIR`, would cure that.
