# A node that hears no peer draws no station

## Problem
The last node of three took the floating addresses, so that screens went on. A node that was merely cut off saw the same silence, took them from a sound pair, and refused the writes (bugs 439 and 1307).
A cut-off holder did the like by answering ARP. In six seconds of questions, a lone follower offered the address 19 times, and a lone holder 13 times.

## Options
Only the last was built. The others were weighed by reasoning.

| option | why not |
| --- | --- |
| Answer only a station that has asked several times | The holder's answers go to the station alone, so the node sees only the questions. A small stack that asks before each connection looks like one that gets no answer, and would be drawn from a sound pair. |
| Take the address if a peer's process was seen to end | A firewall that rejects looks the same, and the peer may have started again behind a cut. |
| Hold no address without a quorum | It is safe, but two nodes that wait for the third after a power cut would leave the screens dark, and a lone holder would close its connections. |
| **Speak only with a leader, or on a peer's word that it is in no quorum** | Chosen. Two of three nodes that serve nothing prove that no pair does. |

A lone holder makes the claim `Mute`. It serves whoever still comes, and says nothing on the network. An address that other software assigns is left to that software.

## Result
Both counts are 0. With two nodes dead, a screen at a floating address works only if the last node held it, and only while the screen's ARP entry lasts.
