# More connections for screens, and a write behind its own poll

This follows [the second connection](second-connection.md).

## The problem
Two targets were missed with default settings. Three screens that poll without a pause got a third of their direct rate, since they shared one connection. And the real FUXA still started 5 of 20 lots on a mixed recipe.

## FUXA
We guessed that the trial had not begun. A log of the controller's requests showed two other causes. The stations' dead connections from before the cut-over held three of its four slots, which the resets for a moved controller have since cured. And FUXA sends a recipe's writes while its own polls are open, so a write waited a whole scan behind one.

| design | why not, or why |
| --- | --- |
| Send a writer's polls on the readers' connection | They may feed a watchdog, and a write must still wait for a poll of its own registers. |
| Do so only amid a download | Its first write still meets a poll. |
| Hold the writer's poll for its next write | The write then passes it, which costs the poll its answer. |
| **Send the write behind the poll at once** | Chosen. The station has done just that, so a cable brings the device the same bytes. |

Only the last was built, and only for a device that has passed the trial. A gateway would keep the write behind the poll, and run it late. With it and those resets, 20 of 20 lots started on their own recipe, and all 220 writes were forwarded. We did not measure the two changes apart.
A poll of the very registers that the write changes loses its answer, as it does whenever a write has to pass one.

## Screens
The number of stations says nothing sure of a device's slots (bug 2060), so more connections need a trial too. It comes only after the first has been passed, so a device with one or two slots meets nothing new in it. It asks for all the connections at once, to be over before a writer comes.

Each controller had a lone writer, which came 6 s after three screens that poll without a pause. These are the screens' answers as a share of those over a cable, from one run of 21 s on ten idle cores, with a source address. The run includes the trials.

| device | before | 10 ms | 20 ms | 30 ms | 50 ms | 100 ms | writes lost at 50 and 100 ms, before and now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Takes four | 29 to 34% | 99% | 97% | 99% | 95% | 91% | None |
| Takes eight | 29 to 35% | 100% | 97% | 99% | 94% | 89% | None |
| Takes four, and evicts | 29 to 35% | 34% | 33% | 34% | 32% | 33% | None |
| Takes two | 29 to 35% | 33% | 33% | 34% | 32% | 33% | None |
| Takes two, and evicts | 29 to 33% | 32% | 30% | 30% | 30% | 31% | 10 of 49 and 20 of 29, now 11 of 46 and 20 of 29 |
| Takes one | 29 to 32% | 32% | 30% | 31% | 30% | 32% | 8 of 51 and 18 of 30, now 11 of 48 and 20 of 28 |
| Takes one, and evicts | 29 to 32% | 32% | 30% | 30% | 30% | 31% | 8 of 54 and 17 of 33, now 11 of 47 and 18 of 30 |

No write was lost at 10 to 30 ms, no poll at all, and no connection that had written was evicted.

## A successor
Stations now keep their connections through a failover, so a writer leaves a new leader no time for a trial. The leader therefore tells its peers the result each second. We had once rejected keeping it in the chain, because a device can be swapped. This knowledge ends with the nodes' processes, and a planned move already passed it on.

## What it costs, and what is still missed
- **A writer that comes first and stays still prevents every trial.** It loses 7 to 15% of its writes at 50 ms and 32 to 43% at 100 ms, against 8 to 24% and 34 to 52% before, and the screens get a third. In 4 of those 35 runs, and 1 before, a device evicted a connection that had written. A second model staged 16 evicting devices, and saw four such evictions. Each came within 60 ms of the writer's closing its connection after a dropped write, when the device was owed a hang-up anyway. A trial before any station comes would cure that, but would send probes and connections to every device of the plant unasked. `max_connections` is the cure.
- A device that evicts, and whose screens keep waiting for each other, now loses a connection to a trial at scans under 40 ms too. No writer is on it, and no request is lost.
- One that takes four and evicts could give its screens two connections. We don't count the connections that outlive the eviction, so they get one.
- With a source address the screens may take a device's last slot. A leader that loses its power then keeps those slots until the device gives them up.
