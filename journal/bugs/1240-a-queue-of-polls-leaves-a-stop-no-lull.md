# 1240: a standing queue of polls leaves a planned stop no lull

Fixed for a node that stops. A node that leaves a cell by `qgate move` still closes such connections.

## Found by
A model that followed the losses of [bug 1180](1180-a-stop-overloads-the-survivors.md), in a hall's flood on eight cores of a busy machine.

## How it showed
In many stops, no address moved for a whole second. The node then logged `closed a connection that can't move`, and about 370 writes were lost between 1.0 and 1.45 s, at an even rate.
That is 0.45% of the writes of 5 s. About 150 of them found their station without a connection.

## Cause
An address moves only when none of its connections has a request open. Counters in that search showed 50 to 280 open requests on each address, nearly all of them polls.
A flood sends each controller 500 requests a second, and by default it has one in hand at a time. Once a round takes 2 ms, a queue that has formed stays, though writes still pass it in time.
The node holds new polls back for 100 ms at most, and hands them on sooner with each write, so the queue never shrank.

Our rounds were that slow because cores were short, also for the rig's controllers. We don't know whether the idle machine's stops in bug 1180 met this.

## Fix
| option | verdict |
| --- | --- |
| Give up the open polls after the second, and move the connection | Not built. The writes would still be held for half their deadline first, and a station that waits for its one poll learns less from silence than from a close. |
| **After 250 ms without a lull, refuse the new polls of a connection that has over four requests open** | Chosen. It costs about as many polls as the close did, and no write. A station that waits for its answers is never concerned. |

`a_standing_queue_of_polls_costs_a_stop_no_write_and_no_connection` fails without it. `a_station_with_a_few_slow_polls_has_none_refused_by_a_node_that_stops` guards the other side.

## Measurements
The builds took turns, with 0.1% of the packets lost and a load average of 80 to 160 on 32 cores. The first three runs of each had four stops, and the others three.
In the last three, the build without the fix also lacked bug 1180's choice of successor.

| build | writes lost in each run, until the node started again | stops that closed connections | writes without a connection | polls lost |
| --- | --- | --- | --- | --- |
| Without | 8, 2,880, 1,193, 490, 2,525, 1,993 | 6 of 21 | 1,078 | 221,000 |
| With | 23, 679, 2,392, 790, 272, 1,428 | 0 of 21 | 229 | 243,000 |

Only the closes are clear of the noise. The 0.8 s before a stop lost up to 580 writes as well.

## Wrong guesses
- **A released connection falls behind, because each read hands on just one held piece.** Handing them all on at once left the median wait for a lull at over a second in two of three stops. Commit 3c8b077c has it as a patch.
- **The gathering of polls keeps connections busy.** With no gap for polls and short turns on the stopping node, the medians were 759 to 1,025 ms.
- **A move of a cell may refuse polls like a stop.** The simulator's `RightReplies` objected in one of 40,000 seeds, since a move is no fault. We narrowed the rule, and 50,000 fresh seeds passed.
