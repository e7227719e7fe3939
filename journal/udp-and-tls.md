# Modbus over UDP, and Modbus/TCP Security

A retrofit cut off every station that used UDP, and a TLS tunnel on a node lost the station's identity. Both had to come without a second session or line.
Only the chosen designs were built. The others were rejected on the arguments given here.

## One port with three transports
A shard assumes one floating port for each controller. So the node gives it one listener that holds the TCP, UDP and TLS sockets, and a handover drains them together. A port for each would have needed a handover that waits for three.

## UDP stations
| option | verdict |
| --- | --- |
| One socket, sorted in the node | One station's flood overflows everyone's buffer, and the loop needs a second way to wake a session. |
| A connected socket for each station | Chosen. Between `bind` and `connect` the new socket can get others' datagrams, so both are drained and merged by their stamps. |

A datagram that the kernel had already routed to the port as the station's socket was connected is discarded. A broadcast would run once on each node, and half a frame would join the next datagram, so both are refused.
We first served new stations in order of arrival. A flood of 32,500 new ports a second then cost 10 of 14,976 steps in both runs, most likely the first datagrams of the one station that keeps changing its port.
Now each host may have 256 waiting, the host with the fewest goes first, and the port has a larger buffer. Under the same flood, the runs then lost 0, 0, 0 steps.

Two faults came from taking the station's address and port for the whole session. A socket that talked to two of a node's addresses got no answer from the second, so a session now has both ends.
And a station that changed its port for each request filled a port's 1,024 places within the 10 s that a session lasts, and then displaced its own host's idle TCP connection. A host's UDP sessions now count as another host's.
Evicting all UDP sessions first was rejected, since a leak of TCP connections would then have shut out every UDP station.

## UDP controllers
The line took an answer for an acknowledgement of all before it, and a new connection for proof that an old write was gone. Neither is true of UDP. One request in flight makes the first true again, and no socket counts as a handshake.
We thought of faking the handshake with a read inside the socket layer. The dialer repeats every 25 ms, which would swamp a serial gateway, so the line's own probe does that job.
A quick device's lost read is sent again, since writes wait behind it. A lost write still costs `timeout_ms` and `transit_max_ms`. We did not measure a lossy link on real processes.
The fence first went by a datagram's own mark alone. A firewall that cleared only the marks of packets to port 502 then let a write through that had waited for ARP past its deadline, and the fence's test packet to port 9 saw nothing.
The socket's mark now counts for a datagram that has lost the tag. It can't always count, as it does for TCP, because one socket carries a controller's passed connections with different leases.
That made the test packet pass its test under any firewall, so it now gets its mark from `sendmsg` and its socket has none.

## TLS
We checked version 36 of the specification. R-31 demands exception 1, so a TLS station is told of denials whatever `on_drop` says. R-23's NULL role is `role = ""`. rustls lacks the fragment length of R-57, and we left out resumption (R-42) since it skips the certificate's check.

- **Arrival.** A first request can come with the handshake's last flight, long before a loop accepts it, so the greeter hands over its own bound and the kernel's stamp. A key update or half a record behind a request would lend it a newer stamp, so records are decrypted one by one.
- **Receipts.** Each send remembers where it ends in both streams, which turns TCP's acknowledgements into counts of plain text.
- **Revocation.** Closing all connections at each change of `station_ca` would cost every station a request. The supervisor checks each open chain again instead, before the loops take the revision.
- **An issuing authority.** We first trusted all that `station_ca` lists. A model's test showed that one listed beside its root then outlived its revocation. Such a file is now refused.
- **An authority's own expiry.** rustls keeps only a root's name and key, as RFC 5280 allows, so a root outlived its date. OpenSSL refuses such a chain, and an auditor expects that. rustls doesn't say which root it used, and matching by name would confuse an expired root with its successor.
  So each authority also has a verifier of its own, which checks the chain once more after the handshake. Leaving expired roots out at load was rejected, since a node runs for months.
- **`status` and revocations.** A node with an older `station_ca` was only a warning. A node now hands over that file's text, and `status` fails if it has an authority that the files lack, or lacks one of their revocations. A withdrawn `pass` or `may_reach` had been missed in the same way.
- **Handover.** rustls can export its keys but not resume from them, so a move would take a record layer of our own. TLS connections stay behind.

## Cost
`bench/transports.py` ran 24 stations at 6,000 requests a second, on three nodes of two cores, over loopback with the fence on, folders in memory and no LTO. Each row had two runs of 5 s, and every answer was checked.

| stations, controllers | failed of 14,976 | write p50, ms | p99, ms | CPU of all nodes, µs a request |
| --- | --- | --- | --- | --- |
| TCP, TCP | 0, 0 | 1.73, 1.74 | 2.77, 2.77 | 133, 142 |
| UDP, TCP | 0, 0 | 1.76, 1.82 | 2.86, 2.91 | 145, 152 |
| UDP, UDP | 0, 0 | 1.75, 1.74 | 2.73, 2.75 | 137, 135 |
| TLS, TCP | 0, 0 | 1.78, 1.79 | 2.81, 2.87 | 138, 149 |
| TLS, beside eight clients that only make handshakes | 0, 0 | 1.87, 1.86 | 6.30, 6.21 | 200, 192 |

The greeter's quarter of a core gave that flood about 170 RSA handshakes a second, so 120 stations would need 0.7 s to return after a failover. A hall's full flood was not run on either transport.
