# 1180: a planned stop in a flood overloads nodes of two cores

Four causes are fixed, and [bug 1240](1240-a-queue-of-polls-leaves-a-stop-no-lull.md) was a fifth. The limit of 0.01% is still missed in some stops.

## Found by
A model that ran a hall's faults on 093ef182, three times, on an idle 32-core machine. Each node had two cores, and each run had two faults of each kind.

| figure | limit | no packets lost | 0.1% lost |
| --- | --- | --- | --- |
| Writes of 5 s that the worse stop lost | 0.01% | 0.119, 0.118 and 0.118% | 0.35 to 0.44% |
| Worst outage in a pause, in ms | 100 | 92, 88, 244 | 129, 94, 153 |
| In a kill | 100 | not reported | 61, 133, 66 |
| With a cable pulled | 100 | not reported | 99, 104, 124 |
| In a power cut | 100 | not reported | 101, 121, 111 |
| In a stop | 100 | not reported | 84, 121, 68 |

Faults also lost 3 to 17% of the polls, against a limit of 1%. Nodes of one core lost 9 to 16% of a flood's polls after a reboot, against 5%.

## How it showed
We laid each lost write's reason against the time since the stop, and against each thread's CPU time and wait for a core in every 20 ms.
Stops lost up to 0.075% with no packets lost, and one lost 0.34% on a node whose leads were already changing. Most drops were `late`, and the others `controller_busy` or `no_quorum`.
They fell in the 250 ms in which the addresses moved, also in cells that didn't move. A node often had 21 cells when it stopped, since the one that had failed before it was on probation.

## Cause
The survivors ran out of CPU during the moves. Their ARP thread then took 30 to 50% of a core, beside two loops that wanted 75% each.

- **The thread did a hall's work for each packet.** It sorted all addresses that awaited a routine check, with a search of a map in each comparison. That is nearly all 210, since only four are checked in a second. It also built two maps of all states, to find that none had changed.
- **The moves came 6 ms apart, and not 15.** The gap was sized for a node that holds every address, and one holds a third or a half.

## Fix
The thread lists routine checks only when one may be made, and compares the states before it copies them. The gap goes by the addresses that the node holds.
`a_node_that_stops_spreads_its_moves_over_the_time_that_it_has` fails without the second change, with 166 ms for 28 addresses. The first changes no behaviour and has no test.

A hall's stop now takes 1.0 to 1.2 s, where it took 0.75 to 0.95. Stations on the stopping node's own address wait for that much longer.

## Measurements
Each run stopped one node after another, five times, in a flood on eight cores. Old and new builds, both without LTO, took turns. We counted the first 1.3 s of each stop. The limit of 0.01% is 8 writes.

| build | packets lost | writes lost in each run | stops over the limit | polls lost |
| --- | --- | --- | --- | --- |
| Old | none | 12, 2, 1 | 0 of 15 | 360 |
| Both changes | none | 0, 5, 1 | 0 of 15 | 1,012 |
| Old | 0.1% | 775, 437, 71 | 8 of 15 | 17,701 |
| Both changes | 0.1% | 352, 206, 225 | 6 of 15 | 4,913 |
| The same, later and under a profiler | 0.1% | 263, 396 | 6 of 10 | 3,020 |
| The first change alone, later still | 0.1% | 1, 211 | 1 of 10 | 587 |

With both changes, the ARP thread mostly took 10 to 25% of a core during the moves, and a profile of one stop had 874 of its samples in place of 1,210.
The gain in writes is within the noise, and we can't show that the second change gains any. The other 24 cores were very busy, and their work strayed onto ours.
The new build's large losses came mostly in single bursts of about 40 ms, at any time of the stop. In the three that we examined, one loop and the flush thread had waited 20 to 35 ms for a core.
In the profiled runs, two of five such bursts met another program on a node's core, or a gap in which that core gave no samples. We didn't trace the others.

With both changes and lost packets, one run of ten faults had no outage over 95 ms, and its two stops lost 0.28 and 0.29%. The old build had none over 88 ms without lost packets, so we couldn't repeat the long outages.
Nodes of one core lost 0.6% of the polls after a reboot and 0.015% without one, in one run each of the new build.

## Wrong guesses
- **Three equal figures mean a fixed number of writes.** We looked for a stale date on carried bytes, and for a connection in doubt. Neither showed, and we never repeated that steady 0.118%.
- **It is a regression.** The gap's formula is as old as the handover of busy connections. We didn't bisect.
- **The kernel throttles a real-time loop for 50 ms.** The machine had that limit switched off.
- **The simulator would show it.** Its floating stations lost nothing in six stops, since it has no ARP thread.

## Two more causes
- **The thread still visited every address for each packet.** It now visits those that a packet, an order or a timer concerns, and posts only their states.
  One test counts the visits of a move. Another disturbs two networks alike, 1,200 times, and demands the same packets and states as when every turn visits every address.
- **A stopping leader picked its successor by rank**, which then passed the lead on to the node that had taken the cell's addresses. Among equally sound followers, it now picks the one with more of them.
  `a_node_that_stops_gives_each_lead_straight_to_the_node_that_took_the_addresses` fails without that.

Three builds took turns, for three runs of four stops each, with 0.1% of the packets lost. The machine's load average fell from 130 to 20 meanwhile, and that decided more than the build did.

| build | writes lost in each run, until the node started again | CPU of both survivors' ARP threads, in stops whose moves came within 0.7 s |
| --- | --- | --- |
| Neither change | 1,364, 2,140, 175 | 107 to 152 ms |
| The thread's alone | 1,409, 47, 0 | 73 to 93 ms |
| The successor's alone | 440, 56, 346 | 112 to 167 ms |

So the first saves 40% of the thread's time, which is 2% of the survivors' cores. We counted elections in three more runs of two stops each, at two thirds of a flood.
For 14 cells, the old build had 16 in two stops and 14 in the others, and the new one always 14. Neither lost a write in those stops.
We can't show that either change saves writes. Most of the losses above were bug 1240's.

## A hall's faults with all three changes
The machine was never idle, and no run of `faults_at_peak.py` met all its limits. There was time for one full run of each kind on 08e31002, and not for three.
The script was unchanged, but a wrapper ordered its cores so that the nodes got six that other work was asked to avoid. A full run has three faults of each kind.

| build | packets lost | busy cores of 32, the run's own included | worst outage in ms: pause, kill, cable, power, stop | writes that each stop lost, in % | most polls lost |
| --- | --- | --- | --- | --- | --- |
| 8d664524 | none | 28 | 89, 79, 92, 99, 0 | 0 | 4.6% |
| 8d664524 | none | 25, from a load average of 269 | 388, 242, 156, 108, 304 | 14.8, 0.518, 0.17 | 85% |
| 8d664524 | 0.1% | 29 | 101, 107, 127, 138, 343 | 1.951, 0.56 | 17% |
| 8d664524 | 0.1% | 19 | 134, 99, 333, 105, 10 | 0.001, 0.001, 0.035 | 22% |
| 08e31002 | none | 23 | 94, 80, 122, 95, 53 | 0.252, 0.001, 0 | 3.6% |
| 08e31002 | 0.1% | 19 | 105, 79, 99, 96, 21 | 0.005, 0, 0.058 | 19% |
| 08e31002 | 0.1% | 19 | 102, 62, 102, 103, 31 | 0, 0.086 | 5.7% |

`addresses_never_return.py` found the addresses spread evenly in every run, but only one run met its limit of 5% of the polls. Its limit for writes is 1%.

| build | busy cores | writes lost, in % | polls lost, in % |
| --- | --- | --- | --- |
| 8d664524 | 28, 28 | 0.214, 1.327 | 8.8, 30.0 |
| 08e31002 | 12, 15, 16 | 0.077, 0.194, 0.453 | 2.9, 16.8, 11.3 |

## Left
- Five of the last build's eight stops met the limit. Nobody has measured it on an idle machine.
- In our runs of stops alone, most remaining losses were bursts of 30 to 100 ms, before a stop as well as during and after it. They were no stalls of the whole machine: a real-time thread on each core was never 12 ms late in 18 stops.
  A profile of nine stops had 21 such bursts, and other programs ran on the nodes' cores in nearly all. We didn't compare that with the times between bursts, and didn't profile the runs in the tables.
- A pause, a pulled cable or a power cut usually shuts a controller for 80 to 100 ms, so little is needed to pass the limit.
