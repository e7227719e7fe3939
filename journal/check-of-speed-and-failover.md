# The independent check of the work on speed and failover

A model that wrote none of that work repeated [the last check](check-of-the-new-path.md), with its harness, its stricter checker and fresh seeds. "The base" is e9c11fd5, from before the work.
It found no regression of safety. It found one older case of a late write, and one loss of service in an overload that it couldn't repeat.

Most runs shared 22 cores with a load of 40 to 190, so they test safety hard and say little about service. The rounds on a hall had ten cores of their own.
All were release builds without LTO, and `on_failover` had its default. [A patch](check-of-speed-and-failover.patch) has all that was added to the harness.

## The checkers can fail
The campaign's checker ran unchanged, and caught all 24 faults that it planted in seed 92901's record.

`qgate plant` checks the age of an answer only for screens, which wait for each reply. The timetable never delays those. So the patch has the pipelining stations poll the screens' blocks too, which bear the time of the reading.
With 3 ms added to each question's time it found 789 stale answers in one short round, and without them none.
The patch is wrong for the plant's clients that poll, which still expect fixed values. That gave two rounds thousands of false wrong answers, all of them the clients'.

## The promises
Thirteen runs had two loops on each node, 390 faults, 508,716 commands and 725,712 answered polls. Ten passed, and three failed.
Seeds 92901 to 92904 ran on bb151234, and 92905 to 92909 on that with the relayed polls' wait. Seeds 92910 and 92931 ran on 4665b38f, and 92932 and 92933 on 3fada593.
Two runs had rolling restarts, and one of them a node that kept stalling and cold starts. Three mixed kills and stops with cuts and stalls towards the controllers, which tests the ordinary closes.

| promise | checked against | verdict |
| --- | --- | --- |
| P1: logged on two disks first | 493,156 forwarded writes, and 316 that were sent under two frozen disks | held |
| P2: on time or never, with a true outcome | 440,271 departures, timed from packets | held, but see [the late write](#a-late-write-in-a-planned-move) |
| An abandoned command doesn't run | 551,049 arrivals, and 278 runs after over 100 ms on the way | held |
| P3: one chain without gaps, through the loss of a disk | every copy, and `verify` | held |
| P4: in order, and no record twice | every arrival at a controller | held |
| A resend doesn't run again | 2,717 commands that were resent after they had run | held; ten ran twice under stated assumptions |
| Confirmations and exception 10 are true | 490,005 and 4,549 | held |
| No answer is another's or older than its question, and a read-back sees its write | every answered poll | held |
| P5: refused writes are logged or counted | every write that reached a live node's open connection | held |
| `state`, `--changes` and `--follow` are true | 409,241 certain values | held |
| Two nodes that were down leave a break | 511 breaks | held; seed 92908 had six more than the checker expects |

None of the failed runs was repeated, and the checker excuses none.

| seed | finding | trace |
| --- | --- | --- |
| 92903, 92907, 92908 | Five writes were in doubt with no fault. | Each one's cell changed its leader within about 100 ms of it, on starved nodes. The outcome is true. |
| 92907 | A station wasn't served in the last seconds. | It made three requests to a controller that takes 110 ms for each. Its write was dropped as `controller_busy`, and we didn't trace its two polls. |
| 92908 | A break with only one node down | A killed node had been back for 0.3 s when another lost its carrier. Seed 81005 had the same, and that term has one warm node. |

## `qgate plant faults`

| round | addresses | faults | writes | verdict |
| --- | --- | --- | --- | --- |
| All kinds, a fifth overlapping | both | 86 | 87,525 | **one late write** |
| The same with two loops, on 4665b38f | both | 44 | 45,351 | clean |
| All kinds, with the patch | source | 51 | 79,471 | clean, but for the patch's false findings |
| Six cells on two loops, with the patch, at a load of 130 | both | 45 | 77,828 | the same, and six outages that we didn't trace |
| Seven kinds, three times | source | 42 | 42,269 | clean |
| A hall whose writes rise twelvefold every 1.7 s, with stops, kills, pauses and power cuts | both | 16 | 415,802 | clean |
| A hall's rolling restarts, with bursts of eightfold, four times | both | 24 | 466,770 | clean |
| An overloaded hall, with the patch, twice | both | 13 | 887,373 | no stale answer to 4.4 million polls sent; **two outages** |

Samples of the threads showed the loops coming together 26 to 43 times in each of three rounds on a hall, and parting as often.

### A late write in a planned move
A write reached its controller 94 ms after it was sent, just after its floating address had moved by plan. The new holder had dated it 68 ms after its sending, when the station's next request came, and its station's TCP had no acknowledgement at 58 ms.
We infer that it went to the starved old holder, which didn't pass it on in time, and that the station's TCP repeated it to the new one.

A script in the patch stages that. The write ran after 71 to 80 ms, unmarked, in two of three trials on each build, so the base has it too.
It still leaves its node within the deadline of its arrival there, and within the bound on its age. But the internals said that the deadline always counts from the first arrival, and they now name this case.
The new holder could date such a write as an heir does. That isn't built, and there is no test, since we couldn't stage it reliably.

The plant's checker would take such a write for one that was held up on the way in, if its capture saw it arrive. But in all three rounds with floating addresses that we looked at, the capture saw no write reach a node.
`tap` in `faults/capture.rs` connects its raw socket, which binds it to the node's own address. We left that, since mending it changes which rounds pass.

Both have since been mended. [Bug 2900](bugs/2900-repeat-after-a-planned-move-looks-fresh.md) has its fix, and the tap picks its sender by a filter. Two rounds of 105 faults with both kinds of address were then clean, with the capture seeing writes reach the nodes.
On ten idle cores, 40 planned stops lost none of 30,013 writes.

### Outages in an overload
The stations sent 26,000 writes and up to 160,000 polls a second, and waited for no reply. During one restart, two cells each had a controller that got no write for 2.5 s.
In the cell that we traced, writes lay in their sockets for over a second and were dropped as `late`, as some were before the restart. We suspect that unanswered polls had filled those connections.

| | writes lost, % | polls lost, % | longest gap, ms |
| --- | --- | --- | --- |
| Ten faults, the base | 12.0 | 51 | 300 |
| Ten faults, now | 11.4 | 34 | **2,551** |
| Three faults, the base | 9.0 | 27 | 149 |
| Three faults, now | 6.3 | 18 | 174 |

So it showed in one run of two, and **it may be a regression.**

### Other comparisons
- **Six rolling restarts of a hall, with bursts,** lost 257, 39, 661 and 151 of about 116,000 writes, and the base 10, 1,420 and 1,298. The generator ran late in most of those runs. Two of the new runs left 4 and 13 writes in doubt, and none of the base's did. The 13 fell in one moment, at a change of leader.
- **Starved nodes change their leaders more often.** Side by side at a load of 130 to 150, three rounds had 77, 89 and 59 changes against the base's 42, 49 and 40. They lost 52, 57 and 43% of the writes against 31, 51 and 50%.

## The scripts of earlier bugs
Of the 187 scripts, 186 ran to an end on bb151234 with the relayed polls' wait: 170 passed, 3 showed their fault and 13 could not be staged. None did worse than on the base.

| script | new | the base |
| --- | --- | --- |
| `distant_station_cannot_repeat_a_command`, `one_slow_clock_in_a_release_taints_all_history` | fault | the same; the last check has the causes |
| `planned_move_loses_udp_newcomers` | 1 to 4 of 1,600 writes lost, in 5 of 12 runs | 3 or 4 lost, in 3 of 11; untraced, and under load |
| Five on revisions, two on slow links, two on archives, and `stalled_scrapes_hold_their_answers_for_ever` | not staged | the same |
| `a_lots_report_loads_every_old_list_of_tags`, `cold_starting_point_stops_all_archiving` | not staged once, and then passed | passed |
| `upgrade_restarts_nodes_on_the_old_tag_list` | not staged, for want of its old build | not run |

## A second reading of the promises
P1 to P5, the holds and the resends are as strong as before the manual was shortened. The tables of assumptions had lost or bent four conditions, which 3fada593 restores.
They were `transit_max_ms` for devices without ids, the blocks on forwarding, the reach of a stolen key, and when `echoes` must be right.

`tools/check_known_issues.py` now reads those tables, and is as strict as before. It finds the same nine bugs there, and fails when one is taken out or a false one is added.

Two commits had undone three others by accident, the relayed polls' wait among them. No test failed, since their tests went with them. It showed as an empty diff of that tool, and all three are restored.

## Not tried
Kept connections, interlocks, TLS and UDP stations under the campaign, revisions and moves under faults, and the campaign on a quiet machine. So its record of packets covers neither a shared thread nor, as far as we know, the timetable.
