# 2620: a node ended a peer's bypass on an answer from before it

## Found by
A model that ran the case of [bug 2381](2381-a-lost-node-leaves-its-bypass-open.md) eight times side by side. Three runs stopped because the lapse had ended before the repair. No release has this fault.

## How it showed
The only node that had seen a bypass was killed. A second later a peer logged "guarded again", while the controller was still on the stations' network.

## Cause
A node remembers that a controller has answered on the isolated network until it hears it on the other. The two deaf nodes had never done so, and their old answers passed for two nodes' evidence.
The case looked only once, just after the kill. Its passing runs had looked before the false end, and then took that for the true one.

## Fix
A node that has taken up a peer's bypass probes the isolated network in that address's turns, and ends the bypass only after an answer.

| option | verdict |
| --- | --- |
| Forget the old answer | No. The address would then count as unready on that node, on a peer's word alone. |
| Wait for one round of probes before an end | No. A deaf node would still be wrong, only later. |
| **Ask for a new answer** | Chosen. It takes no further turn. |

A spare beside a controller that stays isolated still ends with the loss of the only node that heard it, as [the design](../bypasses.md) has it. The others note it again when they hear it, from that end on.

## Test
`lost_node_leaves_its_bypass_open` now watches for 5 s before the repair. It failed three runs of three without the fix.
