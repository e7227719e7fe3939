# 2381: a bypass that only one node saw stays open while that node is away

## Found by
A model that ran the fault cases again and again. `late_node_doubts_values_after_a_bypass` came to no verdict in 4 of 17 runs, each time because the lapse didn't end within a minute of the repair.

## How it showed
Reports called the cell unguarded, and its values uncertain, for as long as that node was away. No answer was wrong.

## Cause
Each node probes its addresses in turn, so a bypass of a second or two can be seen by one node alone. A node read the chain's notes, and could end a bypass, only if it had seen one itself. [The design](../bypasses.md) had rejected "each node ends only its own lapse" for this very reason, and we had built it by accident.

## Fix
The summary of format 7 lists the bypasses that the chain has begun and not ended. Each node takes those up once a second, and then judges them like its own.

| option | verdict |
| --- | --- |
| A peer's word makes a node read the chain | No. A node that restarts has lost that word. |
| Every node reads every retrofitted cell's new records | No. That is a second reading of each write, for a rare event. |
| **The summary lists them** | Chosen. It is the same on each node, and survives a restart. |

My first version let a node that had taken up a peer's bypass say nothing when it then saw the host itself. The same case failed once in 16 runs, as it waited for that node's note. A node now notes its own sighting as before.

That version also [ended a bypass too soon](2620-a-peer-ends-a-bypass-on-an-old-answer.md).

## Test
`lost_node_leaves_its_bypass_open` makes the other two nodes deaf to the bypass. It fails without the fix.

## Cost
One more question to each loop every second, on nodes that have a retrofitted controller.
