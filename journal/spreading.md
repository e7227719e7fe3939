# Where a cell's lead and addresses belong

## The problem

A floating address moved only when it had to, and the lead followed its stations. So a node that had rebooted never worked again. A model that tested release 0.4.0 then lost 12 to 33% of a flood's polls on nodes of one or two cores,
and 44 to 72% after a second reboot. A node with a bad cable kept its addresses too. Both were deliberate, since a move reset the stations. That ended once a holder could take busy connections along.

The lead had eight reasons to move in one chain of conditions, and bugs 70, 124, 160, 370, 456 and 478 each added a guard to it. We didn't want a second such chain for addresses.

## The rule

Five of those reasons are faults, and stay as *needs*. The other three became one order of *merit* that the lead and each address climb: a good cable, the stations' load, being the cell's home, and having the rest of the cell.
A node that is full or on probation gets nothing, but loses nothing either. So evidence that a move itself changes can only delay another move.
`placement/tests.rs` follows every order of moves from all 81 placements of a lead and three addresses, for 5,000 states of the nodes, and finds no cycle. It assumes that nodes agree on the facts, so the pause of bug 70 stays.

| question | chosen | rejected |
| --- | --- | --- |
| Where is home? | The first in succession, which follows from the cell's name. It needs no agreement, whatever trios a node is in. | Evening out counts or measured CPU. A loop sees only its own cells, and a move changes the measure. Not built. |
| Does load draw addresses? | No, only the lead. | One historian on a node's own address would gather the hall there. Not built. |
| Who sets the pace? | Each leader's loop, with 50 ms between moves. A cell that has had no request isn't paced. | Invitations by the receiver would bound the sum from many trios, but need a protocol. Not built. |
| Who remembers a reboot loop? | The peers, for each cell. One that was away itself forgives the others, since it can't tell their absence from its own. | The node's own disk, which knows nothing of pauses and cuts. Not built. |
| How is a full node known? | It says so on each link, twice a second, while its intake is pressed. | A field in each cell's status, which we built first. It made a full node send two statuses for every cell. |
| A line without ids | Its lead stays, and the addresses go home without it. | Going home, as before, silences the line for over a second. |

With reboots 15 s apart, the simulated node gets its cell back twice and then no more.

## What we got wrong

- **Going home can unbalance a hall.** With pauses 3 s apart, one node stood in for a peer on probation and was then given its own cells too: 16, 0 and 8 addresses. It now waits while it has as many as the giver.
- **A node that wakes from a pause looks full.** Holding that against it for 3 s delayed the leads' return, so it counts for 1 s.
- **Pacing also slowed a plant's start,** where two thirds of the leads may have to move and nobody can notice.
- **Peers can trust a node that the stations can't reach,** such as one that boots with a closed firewall. The first version would have moved a third of the hall there for good.
  A node's first address is now a trial of 700 ms, and it gives back addresses whose stations all fell silent as they came. We first tried to carry those connections back, but a connection in doubt can't be parked.
  An address without connections proves nothing. A SYN from the holder to the candidate's hardware address would test the firewall before any move, and we haven't built it.
- **The simulator lost no write where real nodes lost 27 to 59** of 76,000 in each return. An adopted socket's timestamps began 2 s ahead, so it measured a round trip of 2 s, and its host's probes came too late. `ss -ti` showed it.
- **At a planned stop, addresses leave in any order.** Each followed only the one listed before it, so cells were split, and then needed another move.

## Measurements

A hall of 42 cells and 504 connections ran in network namespaces, built without LTO, with its folders in memory. It had ten cores of a machine whose other 22 were very busy.
Each node had two cores. In each run a node rebooted, and got 14 leads and 56 addresses back within the 9 s that were watched.

| load | runs | connections broken | writes lost | polls lost | longest answer |
| --- | --- | --- | --- | --- | --- |
| Half a flood | 3 | 0 | 0 of 227,149 | 0 | 16 ms |
| A flood | 2 | 0 | 0 of 299,120 | 3.3 and 11%, counting the time before the moves; then 0.05 and 0.21% | 34 ms |

With 0.1% loss on one cable at half a flood, that node's leads and 49 of its addresses had left after 10 s, at no cost. The other two then lost 1.2% of the polls, so a bad cable does cost capacity. That is one run.
In a whole flood, which fills nodes of two cores, it kept 13 or 14 of its leads in three runs, and no write was lost. We take that for the rule about full nodes, and haven't traced it.

On nodes of one core, the addresses were even again in all four runs. A flood then lost 0.04 to 0.12% of the writes, and 17, 29, 32 and 32% of the polls. Without any reboot, the first run's build lost 17% too, and that of the other three 24%. We haven't traced the difference.

## Left

- A full node doesn't get its share back even from a fuller one, until the flood eases. We saw 13, 15 and 14 leads once.
- While a node is down, nothing moves by choice, except that [a lead follows its addresses](whole-cells.md).
- `status` doesn't say that a node is on probation.
- Bugs 438 and 439 come from a need and from the last node's fallback, which this rule doesn't touch.
