# Three devices that were partly supposed

A model staged three faults with mocks of devices that it had not run. We read the sources before we built anything. We ran no WIZnet chip either.

| supposition | sources | finding |
| --- | --- | --- |
| A device keeps a connection's hardware address. | WIZnet's manuals give each socket its own `Sn_DHAR`. lwIP and uIP go by ARP for each packet. | Probably true of those chips. |
| Such a device ignores a reset with the wrong number, as the mock's Linux does. | The W5500's manual, under `DISCON`, says that a reset closes the socket "unconditionally". | Probably false, though that word may mean only "in any state". |
| A device listens again only 0.8 s after a close. | The server in WIZnet's ioLibrary takes three passes of its loop: `disconnect`, `socket` and `listen`. lwIP and uIP keep listening. | True in kind. The time is three scans, so 0.8 s needs a very slow program. |
| A station has TCP options, and ignores empty keepalives. | lwIP acknowledges an empty segment outside its window. FreeRTOS+TCP answers keepalives by name. uIP ignores them, and has no option but the MSS. | False for all three. |

The last two scripts already passed before this work, since a device with `keep_alive_ms` gets no hang-up, and idle stations are probed with a byte. Without that setting or `commanded_by = []`, a device that is slow to listen is still bug 1624.

## The lost leader's connection
A successor already resets each handshake that goes unanswered, for lwIP's sake. That reset has the old connection's ports, so a device that takes any reset is served again. The control of the case for bug 2807 shows it.

| option for a device that checks the number | why not |
| --- | --- |
| Move to another port, by a record in the chain | That is sound only while no write is unresolved, and each move leaves one of the chip's four or eight sockets taken. |
| Overhear the answers that a switch floods once the old port is down | It needs promiscuous mode, and does nothing for a paused leader. |
| Send from the lost leader's hardware address | Port security would shut the port. |
| Tell the followers the connection's numbers | They would be out of date by hundreds of requests, and each guess is a reset. |
| Have the leader exempt the device from the source address by itself | A stalled link looks the same. The order of writes would then rest on `transit_max_ms`, without the plant's consent. |

None was built, so the bug stays open. The first two together would cover most of it.
