# A cell's lead and addresses stay together

## The problem
A rolling restart of 380 cells on nodes of two cores lost 6,475 writes and 5% of the polls, on a host that took no cores away. We logged the time of each stage of every turn.

For six seconds one loop took 8 ms a turn, while its sibling took 0.2. It served 60 of its own connections' polls in half a second, and still refused writes. Its time went to its controllers.
It led cells whose addresses were on another node, and [a leader can't defer the polls that its peers relay](deferred-polls.md). Cells came apart in four ways, and stayed apart for a fifth reason.

| how | seen |
| --- | --- |
| An election goes by the logs, and an address to the node with the fewest. | After a kill, 65 of 127 cells needed a second election. |
| A needless election takes the lead alone. | 54 and 75 leads at once, each time after a turn that held a snapshot for `status`. |
| The lead went home first, and its addresses then found the node full, or no lull. | In the simulator, 5 of 12 cells for over 2 s |
| The loads that had been measured before an address moved kept the lead where it was. | 1.5 s after each return |
| Nothing moved by choice unless all three nodes were steady. | Just when two nodes carry the hall |

## The changes
- **The addresses go home first, and the lead follows.** A move that fails now leaves the cell whole. Following takes no turn among the paced moves, so a cell takes one turn in place of two.
- **A cell gathers while the third node is down,** if the node that it gathers on is connected no worse than the leader.
- **A full leader follows at once,** without a probation for the holder or a lull. With the first two changes alone, a real leader stayed full for 6 s. In the simulator such a leader's requests seemed slow, and the needless election had put the holder on probation.
- **An address that must move goes to the leader,** unless that has its share. After a kill with 380 cells, no cell then needed a second election. The simulator can't show this, since one survivor wins all its elections.
- **A node that stops spreads its addresses' moves over 0.9 s,** where it took 0.5. The first stop of the rolling restart had lost 200 and 980 writes, and then lost under 15 in any tenth of a second.
- **The loads are forgotten when an address moves.**
- **A snapshot no longer searches all ports for each address.** That was about 2.5 of its 6 ms with 190 cells in a loop.

A node's trial with its first address had been paced by the node itself, since it got the leads first. Every leader now holds back when it sees that address move.

A lead now stays with an address that a passed connection pins, where it used to go home alone.

## Not built
Batches of several cells in one turn. With one turn for each cell, two leaders of two loops each give back 127 cells in about 2 s.
