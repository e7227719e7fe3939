# Addresses are surveyed only after a change

## The problem
With 380 cells on three nodes, writes were lost in spikes 2.2 s apart. Every 2 s a node added each of its 1,900 addresses' routes again, to put back what other software might have removed. Every 40 ms it also read all addresses, to see whether an interface had changed. Its 1,520 pings left in one go each second.

## Options
| option | verdict |
| --- | --- |
| Survey a fiftieth of the addresses in each 40 ms | Not built. It spreads the work and saves none, and what is unwanted can be told only from a whole survey. |
| A lower priority | An earlier model tried that, and the losses stayed. A survey holds the kernel's lock for routing too. |
| **Survey only when the kernel has reported a change** | Chosen. |

A node subscribes to the reports on links, addresses, routes, rules and IPsec policies, and reads only whether there was any. A lost report counts as one. The limits stay as they were, 40 ms for a rule or an interface and 2 s for the rest, so a machine whose routes keep changing is no worse off than before.
A survey's own changes cause one more, which changes nothing. One that met an error is repeated every 2 s. Carriers are still polled, since their reports can take a second.

Pings now leave in batches of 128, spread over half a second. A cell's addresses go home together, so it takes two turns of 50 ms in place of five.

## Figures
These are one node's threads in a hall of 380 cells at a twentieth of its load, over 10 s on a loaded machine. The build before was a release build, and the one after a debug build.

| thread | percent of a core, before and after | most ms in any 100 ms, before and after |
| --- | --- | --- |
| Surveys | 10.7, 0.9 | 81, 4 |
| ARP, which each survey had stirred | 2.1, 2.3 | 24, 10 |
| Pings | 3.4, 3.8 | 40, 12 |

The machine was too busy to count lost writes with 380 cells, or to time the moves in batches.
