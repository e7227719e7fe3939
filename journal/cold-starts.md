# After a cold start each cell waits for its home node

## The problem
When all three nodes restarted within a second, the first two took every address, and the leads followed. The third then served a probation of 5 s. With 0.6.0 on real machines one node had all 42 leads, and refused polls for 3 s.

## Options
| option | verdict |
| --- | --- |
| Have elections wait for the home node | Not built. The longest log must still win, and a lead follows its addresses within a quarter of a second anyway. |
| Tell a cold start by the [break](breaks.md) in the chain | Not built. A node that comes a moment later finds two warm peers. |
| **An address that this process has never seen served goes to its home at once, and to another node only after a second** | Chosen. The first start of a plant had that rule already, so it is now one rule. |
| **A cell's home serves only the shortest probation if it starts within 5 s of the leader** | Chosen too. The first node to stop has given its addresses away, so the first rule alone leaves those with its peers. |

## Figures
These are the leads and addresses of each node in a simulated hall of 21 cells, of which 35 are a node's own. The nodes were stopped or killed 20 ms apart.

| the nodes start after, ms | before, for 5 s | now, at first | even after |
| --- | --- | --- | --- |
| 0, 100 and 200, from a stop | 65, 40, 0 | 49, 28, 28 | 0.9 s |
| 300, 0 and 0, from a stop | 0, 65, 40 | 25, 49, 31 | 0.7 s |
| 0, 0 and 600, from a stop | 58, 47, 0 | 42, 35, 28 | 1.4 s |
| 0, 0 and 0, from a kill | 3, 63, 39 | 3, 63, 39 | 0.9 s |

A power cut was even before, since it takes all three nodes to recover.

Three real nodes with 42 cells and floating addresses were then stopped and started together under half a flood, twice with each program.

| | longest gap at a controller | writes lost | polls lost in 7 s | leads after 3.5 s |
| --- | --- | --- | --- | --- |
| Before | 1,372; 1,341 ms | 11,396; 12,418 | 19; 43% | 14, 3, 25; 1, 41, 0 |
| Now | 1,375; 1,557 ms | 11,481; 13,098 | 19; 22% | 14, 14, 14; 15, 15, 12 |

The three processes had been started again after 0.4 and 0.5 s before, and after 0.4 and 0.6 s now.

## Cost
If a node doesn't come back with the others, its addresses are out for up to a second longer. A node that has just restarted gives its peers their own addresses at once, whatever they did before.
