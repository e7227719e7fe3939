# Commands that a station gave up on

**Its watch for short cuts was replaced in 0.7.0** by [a proof for each connection](a-write-proves-its-age.md). Its two rules that reset a connection still stand.

## Problem
A node was unplugged for 3 s under load. After the heal, its stations' TCP delivered what they had sent meanwhile: 378 of 417
abandoned commands ran after newer ones, up to 3.4 s old. Each was within 50 ms of its arrival, so the deadline saw nothing wrong.

## Options
| option | verdict |
| --- | --- |
| Drop what comes in a window after a heal | TCP's back-off delivers seconds later, in several reads. Any window is a guess. |
| Date the bytes by TCP's timestamp option | A retransmission carries a new timestamp. |
| Reset all connections when both peers fall silent | A lost quorum would cost every station its connection, and its polls. |
| The kernel's keepalive alone, giving up after 2 s | That is one probe, so one lost packet resets an idle connection. With two probes it gives up just after 3 s, which is too late. |
| Keepalive each second, and the node resets after 2.5 s of silence | Chosen for cuts anywhere. The kernel still gives up by itself if the node is paused. |
| The link's carrier | It misses a dead switch port and a filter. |
| Hearing nobody, and no answer to three rounds of probes | Chosen for the node's own cable. |

Only the first chosen row and the last were built. The others were ruled out by reading TCP's rules.

## Details that mattered
- A node with dead peers and idle stations hears nobody either. So it probes, with a SYN to its peers and to three stations'
  machines. Any SYN-ACK or reset shows that the cable is in. Keepalive can't do this: Linux sends no probe within a second of the last packet.
- Probes are counted, and time isn't. A node that wakes from a pause has heard nobody, and must conclude nothing.
- Stations behind a firewall that drops SYNs can make two unplugged peers look like a cut. So the reset waits until it matters:
  until a peer is heard, or the connection brings a write. Polls go on.
- A cut can fall inside a handshake, after the station thinks that it is connected. Its backlog then opens the connection.
  The node resets a new connection whose SYN-ACK it had to repeat, and dates the others from the start of their handshake.

## What failed
Reading a station's request counted as hearing it. In a flood, a node that was behind went on reading old requests after its cable was
pulled, and missed a cut of 300 ms: about 1,000 held-up writes ran, in two runs of three. Only a new event from `epoll` counts now.
Nine such cuts in a flood were then clean. The verdict needs 220 of the 300 ms, so a loop that stalls for over 80 ms can still miss it.

## Short cuts, and a node that was paused
The two rules above need 3 s, unless the cut takes the peers too and the node is awake. Both end in a reset, so neither can afford to act on a mere suspicion. The third rule makes a suspicion cheap, and can therefore have one often.

| evidence | verdict |
| --- | --- |
| TCP timestamps | No. A repeat carries the time of the repeat, and echoes the last segment from before the cut, as an idle station's new command does. |
| A FIN right behind the write | Only if it came first, which `tcpi_rcv_ooopack` shows. Otherwise it is also what a client sends that doesn't wait for answers. |
| A reset behind the write | There is none to use. A socket that has sent one repeats nothing. |
| The link's carrier counters | They miss a dead port, a filter and every cut beyond the first switch. Probes see all that they see. |
| The kernel's keepalive | Linux sends one a second at most, and a Linux station answers two empty probes a second at most. |
| A probe that repeats one byte, every 75 ms | Chosen. It is the keepalive that Windows sends, and Linux answers each one. |
| The sequence number of the answer | Chosen. It says how much the station has sent, and the kernel keeps it as `snd_wl1`, which `TCP_REPAIR_WINDOW` reads. |

A machine that has gone unseen for 300 ms has its connections put *in doubt*, whether it was cut off or the node was paused. Their writes are dropped. The doubt ends when two answers in a row carry
the very number that the node expects, since the station then has nothing to repeat. A station that never falls quiet is cleared after 16 round trips in which no byte was missing and the socket was emptied.
uIP answers with its oldest unacknowledged number, so a station without TCP options must first send something, or let 10 s pass.

The write is dropped as `late`, by dating it one deadline back. So it is logged in full, and is still screened for being a resend. Dating it by the last answer was not enough: with a deadline of a second, a command that was given up after 300 ms would run.

A stalled link may keep old answers ahead of the command, and nothing in an answer names its probe. So after a silence, the answers of the first 300 ms prove nothing.

**Silence counts only from a machine that has answered a probe.** The first version assumed that all do, and dropped writes on a healthy plant where a route or a filter lost the probes.
Most stacks report the probe's byte as a duplicate, which the kernel counts in `tcpi_dsack_dups`. Others show it by a bare segment in each of two rounds in which nothing else called for one.
A machine that then shows only brief signs of life after three silences has stopped answering or dozes, and is left to the slower rules until it has answered steadily for five seconds.

**A cut loses probes, and a sleep only delays them.** So the node counts the answers that end a silence. If all have come, no older one can be left in the link, and the doubt ends as soon as no byte is missing.
If bytes came during the doubt, one of those probes must have followed their acknowledgement, since that can [release an old command](bugs/350-acknowledgement-releases-abandoned.md).
That machine's silence then means nothing until it has been steady for six rounds. Its lapses, and that it has answered, are remembered after its last connection, since a station may connect anew for each job.

**Each connection answers for itself.** An address is no machine, since a NAT router gives one to many, and a firewall can cut a single connection. But a server that talks to a hall has 168 connections to a node, and probing each would take 2,200 packets a second.
So where an address has over eight, or the loop's 128 probes a round don't suffice, one connection's answer vouches for the others. Its silence condemns none of them: they are all asked in the next round.

We looked again for one rule about the write in hand, and found none. A repeat has a new timestamp and a new acknowledgement. A station that gives up need not close. And a question that is put once the write has come gets the same answer
from a healed link as from one that was never cut, while a dozing station answers only after the deadline. Only a probe from before the write can date it.

## Left
No rule can be complete. Let a cut begin after one probe's answer and end before the next probe. In one run the station sends a command into the cut, gives up, and its TCP repeats it after the cut and before that probe.
In another the station is idle, and sends the same command for the first time at the moment of that repeat. The node gets the same segments at the same times in both, and must forward the second.
More probes only shorten the cut. The same holds for a longer cut of only those connections that another vouches for, for a stalled link that takes over 300 ms to drain, for a cut inside a handshake, and for one that two holders of an address each see a part of.
