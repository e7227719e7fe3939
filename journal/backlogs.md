# Commands that a station gave up on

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

## Left
A cut of less than 3 s is missed if it spares the path to the peers, or if the node is paused for all of it.
