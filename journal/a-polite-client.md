# A polite client

## The problem
A model put real servers behind 0.6.0. Its resets killed jsmodbus (bug 2800), a failing device got 140 connections a second (2801), and idle uIP was reset every 5 s (2802). A station does none of that.

## Closing
Every socket had a linger of zero, so that a killed process could leave no write for TCP to repeat. But the fence outlives the process, and goes by the mark that an orphaned socket keeps. So only a socket without a fence needs it, from its first write on. A steady request costs no further call.

| option | verdict |
| --- | --- |
| Set and clear the linger around each write | Two calls a write, for nothing that the fence doesn't give. |
| Keep the linger, and clear it only to close | A kill would still end a jsmodbus server. |
| **No linger behind the fence** | Chosen. A test cuts the cable under a write and drops the socket, with and without the fence. |

The hard part was the cell's shared port, which the next connection needs at once. The end that closes first keeps it in `TIME_WAIT`.

| problem | options | choice |
| --- | --- | --- |
| Linux lets a bound socket take over its own `TIME_WAIT` only if the connection had timestamps. | `SOCK_DESTROY` needs a recent kernel with an option. An injected reset fails under `tcp_rfc1337`. Waiting for the device's FIN would cost a write a whole scan. | Without timestamps, `TCP_LINGER2 = -1` has the kernel send a FIN, and a reset once that is acknowledged. The program reads the end of the stream first. |
| lwIP ignores resets in `TIME_WAIT`, so a device that closed first would refuse the port for two minutes. | A check before closing leaves the case in which the FINs cross. | A connection that the device has closed is reset, and a socket filter passes only the acknowledgement of our own FIN. |
| A kill can attach no filter. | A FIN would risk those two minutes. | A shared socket keeps the linger, so jsmodbus behind a source address still dies of a kill. At first only one without timestamps kept it, which was [bug 2942](bugs/2942-killed-leader-keeps-the-shared-port.md). |
| A FIN frees no slot while the program hangs, and a device with one request for each connection would use up this machine's ports at 470 a second. | | Those get the FIN and the reset too. |
| A lost FIN leaves the slot taken. | Connecting from the same port at once resets a program that has yet to close. | The old port is used once a new one has been turned away. |

On Linux before 6.15, a device that delays its acknowledgement of the FIN can keep the shared port for 40 ms. That is reasoned, and not measured.

`doctor` used to abandon a connection and take it over, which is a reset. It now checks that the device answers a tickle, closes, and connects from that port again. That no longer shows whether a firewall passes the reset.

| real jsmodbus | before | now |
| --- | --- | --- |
| `doctor --node` | dead | alive |
| A start, nine writers that leave, a planned stop, a return and a kill | not reached | alive, 12 of 12 writes |

A takeover from a paused or lost leader is still a reset, since a write may be open.

### A kill behind a source address
The linger of zero on the shared port still ended jsmodbus at a kill (bug 3162).

| option | verdict |
| --- | --- |
| Have the fence turn the kill's reset into a FIN | It leaves no socket behind. But the fence would then change packets, and can't see whether the device has closed first. |
| Shorten the life of the closing socket | Its timeout must be set before the kill, and would then end live connections too. |
| Reset that socket with a forged segment | The next process doesn't know its numbers. |
| **End it with `SOCK_DESTROY`, once a handshake finds the port taken** | Chosen, and the only one that was built. Only a socket that no process has is ended. |

Not every kernel has that call, and as we recall, some older ones take it and keep a socket whose FIN is unanswered. So a node tries it at its start, on loopback, and keeps the linger if that fails. We ran only a kernel that passes.
It also keeps the linger for a device that has ever closed a connection, since a FIN that crossed the device's would leave that in `TIME_WAIT`.

Real jsmodbus then outlived five kills, with and without timestamps, where it had died of the first. Two campaigns of 24 kills with both kinds of address were clean.

## Connecting
A pause of a sixteenth of the outage suits a cut path, where the device sees nothing. It stays for handshakes that get no answer. Once the device answers, each try costs it something.

| change | its gain by itself, for a device that closes each connection |
| --- | --- |
| Each pause is twice the outage, from 10 ms, up to 0.5 s while a request waits and 4 s otherwise | One leader makes 6 connections in the first second, by the line's model. A slot that is free within 30 ms is still taken within the deadline. |
| A follower's trial makes one connection | One, where it went on for 500 ms. |
| A leader that is turned away blames its own path only after a second | The three leaders' first tries no longer fall into one second. We reasoned that, and didn't measure it alone. |

| real nodes, 3 s of failure | before | now |
| --- | --- | --- |
| Connections that the device accepted and closed | 274 | 20 |
| The most in one second | 135 to 144 | 8 |
| SYNs to a device that refuses | 380 | 15 |
| From its recovery to the first write | 0.02 to 0.2 s | 0.03 to 0.26 s |

One station made 7 in that time. A write that comes within 0.5 s of a failed try can be dropped where a station's own handshake would have worked, and that is the price.

Two first guesses were wrong. We paced every connection that had served nothing, and a device that closes idle connections then lost a write. We also reported such a device as down only after a second, which hid its diagnosis.

## Idle connections
uIP answers only a segment that has a byte, a SYN or a FIN.

| option | verdict |
| --- | --- |
| No keepalives for a device without TCP options | A guess. lwIP answers them, and its restart would then cost the next write. |
| Learn it from a connection that times out | That costs one reset, and a cut looks the same. |
| **Repeat an unanswered keepalive with a byte** | Chosen. The line looks at an idle connection until the device has answered an empty one, and then never again. |

## Learning with reads
A device that serves one request on a connection showed that by losing the second. After a single poll, that was the first write.

| option | verdict |
| --- | --- |
| Two probes on each leader's first connection | They would delay the first write after a failover by two scans, and a device that ignores the probe would hold it for a timeout. |
| A probe ahead of the second request | A device that lacks register 0 would pass for such a device, and lose a drive's connection for it. |
| Repeating the first poll at any device | At one that takes a second, a write came just behind the repeat and missed its deadline. The simulator's `planned_stop_of_the_leader_costs_no_slow_answer` showed that, so only a quick poll is repeated. |
| **Repeat the first poll if nothing follows it in a second** | Chosen. That read is known to be answered, and no write has used the connection. |

A write that comes sooner, or follows another write, can still be the lost one. So `doctor` now finds such a device with three pairs of reads, and names `reuse_connections = false`.

## Real lwIP
Writers that left ended the shared connection 60 times, through a planned stop and a kill. With one slot and with four, all 60 writes were confirmed. The device got 2 resets and 1, against 62 before.
