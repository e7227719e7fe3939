# Headroom, and each controller's figures

## The problem

A model tried the console of 0.6.0 as an engineer would. No page or metric said how much more a node could take, and the first sign was "Node full".
A controller whose writes waited for 810 of their 1,000 ms had a green row, under "Nothing needs attention". `status --can-stop` needs the same headroom, for the case that a peer stops.

Meanwhile the request path was being cut to half its length, so no figure could add work to a turn.

## What a busy share means

A loop batches, so its CPU is far from proportional to its load. These are three nodes on one core each, with 21 cells, controllers that take one request at a time, and logs in memory.
The build was a debug one, the machine was shared, and each figure is from a single run. A load of 1 is 16,600 writes and 66,400 polls a second.

| load | 0.02 | 0.085 | 0.2 | 0.4 | 0.6 | 0.9 |
| --- | --- | --- | --- | --- | --- | --- |
| The loop is busy, % | 20 | 35 | 52 | 74 | 90 | 99 |
| Lost | nothing | nothing | nothing | nothing | nothing | 2,202 polls, and "Node full" |

So the share rises with the load all the way, and reaches 100% where requests begin to be lost. But it is concave: a node that is half busy takes four times its load, and not twice.

## The options

| option | verdict |
| --- | --- |
| The time in which the node was `full` | It stays at zero until it is too late. That was the complaint. |
| The process's CPU alone | A search at low priority would count, and one full loop among four wouldn't. |
| The machine's idle time | A loop goes ahead of other work when it must. An idle plant on a busy machine would have no headroom, and could never be patched. |
| A fit of each turn's time to its number of requests | It needs a clock and a count in every turn. Turns that read requests and turns that handle commits mix, which flattens the slope, and so errs on the side of too much room. Not built. |
| **One minus the busiest loop's share** | Chosen. Since the cost is concave, it is a lower bound, and the pages say "at least". It needs no constant, and is read only when a snapshot is taken. |

A loop's wait for a core counts as busy while the node has its machine to itself, since it is then waiting for the flush thread or another loop. Time in which it was paused or starved is left out of both sides of the share.

**The first version went by the loops alone, and a flood of writes showed that to be wrong.** At 23,000 writes a second, nodes dropped 133 of them and reported "Node full", with 16 to 19% of headroom. The loop was resting while the flush thread had their one core.
So the time of all the node's threads counts too, by its cores. Searches are left out, by their priority.
A later build carried 23,000 writes a second with 18% free and 31,000 with 8%, and lost none. In two lighter runs it dropped writes with 28 to 52% free. Other jobs had those cores in at least one of them, which `status` named.

## With a peer lost

Each survivor is taken to inherit half of the lost node's work. To check that, one node was frozen under load, with floating addresses, so that its stations moved over.

| load | busy before, % | forecast | busy afterwards | lost afterwards |
| --- | --- | --- | --- | --- |
| 0.085 | 34 | 51 | 41 | nothing |
| 0.3 | 63 | 95 | 75 | nothing |
| 0.45 | 72 | 110 | 86 | nothing |
| 0.6 | 87 | 130 | 99 | 1,492 polls |
| Nearly all polls, 40,000 a second | 60 | 90 | 83 | nothing |
| 60,000 | 77 | 115 | 99 | nothing |
| 80,000 | 93 | 140 | 100 | 40,530 polls |
| Nearly all writes, 15,000 a second | 68 | 103 | 77 | 5 writes, while other work took its core |

"Nothing" leaves out the write or two that was in doubt at the freeze.

With the usual mix, the survivors grew by only a fifth, because a follower's work doesn't move and one link falls silent. That made a quarter look like a better rule than a half.
The runs with polls alone ended that: there they grew by 38%, and a quarter would have promised room at the very limit. So it stays a half.

**The cost is a false alarm between about 0.33 and 0.55 of these loads.** There `doctor` warns and `--can-stop` refuses, although two nodes would do. No run was promised room and then lost requests.
For that reason a negative figure is no problem in `status`. It is a warning in the console and in `doctor`, and an alert after ten minutes.

The bound takes the peers' cores to be as fast as the node's own. It doesn't cover the disk or the network, or other work that the loop can't go ahead of until that starves it.

## Each controller's figures

The console reads them from the chain, like its other counts of writes, so they survive a restart and a change of leader. The metrics and `status` can't afford to read a minute of every chain,
so the leader also keeps five counters for each controller. A histogram for each would have been 127,000 series in a plant of 1,520 controllers. The count of writes that used over half of their deadline answers the one question that an alert asks.

`status` names a controller if over a tenth of its writes were that slow in three of the last minute's thirty samples. A failover or a burst fills one or two. Samples in which one of the cell's nodes, disks or links was in trouble don't count.
That exception is left out for a controller with a deadline of its own, since a stall of 20 ms, which counts as trouble, doesn't explain a wait of 800.
