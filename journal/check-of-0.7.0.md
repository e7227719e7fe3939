# The last independent check of 0.7.0

A model that wrote none of the release's code repeated [the check before](check-of-speed-and-failover.md) on fresh seeds, and added what that had left out: kept connections, interlocks, and planned moves with a stall just after.
It found one wrong command, [bug 3300](bugs/3300-planned-move-vouches-for-own-port.md), and then fixed it. Nobody else has read that fix. It found no late, unlogged or twice forwarded write, and no lost record.

Most runs shared 22 cores with a load of 50 to 260, so they test safety hard and say little about service. Seeds 93031 to 93033 and 93201 to 93213 shared ten other cores, three or four runs at a time.

## Method
The campaign and its checker are [those of the earlier checks](check-of-the-new-rules.md#method). [A patch](check-of-0.7.0.patch), which goes on top of their three, adds these:

- **Recipes.** Each controller has an interlock, and a station that writes four setpoints and a start whatever the answers are. A start may run only while the controller holds what that station last sent.
- **Stalls after moves.** The harness hears each address's announcement, and pauses the former or the new holder within 60 ms, for 15 to 450 ms. Some stops lose 70% of their announcements, and some end in a kill.
- **The deadline from the first copy.** The old checker left out each write that reached two nodes. It now times every repeated write from the first copy that reached any node in order.
- **A witness** runs throughout, and `verify` gets its file. Two cells' exports are verified and compared with the chain.

The checker caught all 26 faults that it planted in one record, two of which are new.

## The promises
Thirty-two runs had 861 faults, 1,153,622 commands and 1,451,422 answered polls. Eleven had `on_failover = "keep"`, and 17 had recipes.
Seeds 93001 to 93033 ran on 8bc5440b, 93100 to 93204 on 902d6140, which has the fix, and 93211 to 93215 on a9b0a7de. All were release builds without LTO.

| promise | checked against | verdict |
| --- | --- | --- |
| P1: logged on two disks first | 1,065,838 forwarded writes, and 1,493 that were sent under two frozen disks | held |
| P2: on time or never, with a true outcome | 966,493 departures timed from packets | held |
| The deadline counts from the first arrival, through a move too | 4,183 repeated writes that ran, of which 65 had reached two nodes. About 2,380 connections moved by plan, and about 300 were kept through a fault. | held |
| An abandoned command doesn't run | 1,301,849 arrivals, and 696 runs after over 100 ms on the way | held |
| P3: one chain without gaps, through the loss of a disk | every copy, `verify` and the witness | held |
| P4: in order, and no record twice | every arrival at a controller | held |
| A resend doesn't run again | 6,259 commands that were resent after they had run | held; 25 ran twice under stated assumptions |
| Confirmations and exception 10 are true | 1,057,433 and 30,010 | held |
| No answer is another's or older than its question, and a read-back sees its write | every answered poll | held; two stations without ids that kept their connection were a reply behind, as the assumptions say |
| A reply without an id leaves within four fifths of the timeout | 180,595 replies | held, but for 20 while the machine stalled |
| A start is dropped while a setpoint may be missing | 21,502 starts that ran, and 8,270 that were refused | **broken once, by bug 3300**; five more ran under [an assumption](#a-writer-that-closes-after-a-timeout) |
| P5: refused writes are logged or counted | every write that reached a live node's open connection | held; 65 on kept connections are only quoted in a note |
| `state`, `--changes`, `--follow` and exports are true | 1,630,178 certain values, and 440,266 exported records | held, but for one `retry_of` in `--follow` |
| Two nodes that were down leave a break | 603 breaks | held; 15 more than the checker expects |

## The runs that failed
Thirteen runs passed and 19 failed, and none was run again on the same build. Of the 15 with the plain workload, ten passed.

| seeds | finding | trace |
| --- | --- | --- |
| 93032 | A start ran without its setpoint. | Bug 3300 |
| 93105 | The same | Its writer had closed its connection after a timeout. |
| 93101, 93106, 93201, 93202 | A sound recipe's start was refused. | Each came by a node's own port, just after the floating address had left that node. Where that move was by plan, it is the cost of bug 3300's fix. |
| 93202 | A controller got no write for the last 20 s. | [See below](#a-slow-controller-that-stays-overloaded). |
| 93012, 93101, 93103 to 93105, 93107, 93110, 93111, 93214 | A station wasn't served in the last seconds. | The recorders kept stalling then, and the starved cells changed their leaders again and again. Most were on lines without ids, which stop at each change. We traced only 93012 request by request. |
| 93003, 93103, 93107, 93211 | A repeat was held back or marked as a retry. | Its station had reset its connection as its answer came, within 2.5 s of a change of leader or holder. We infer that a stall of the node cost the receipt, which is bug 477. The last check's records lack such receipts too. |
| 93215 | A repeat was held back. | Its answer had taken 293 ms, which is the promise's edge on a starved node. |
| 93013, 93101, 93104, 93105, 93111, 93214 | A break with only one node down | A node had just restarted while another was paused, cut off or starved. We infer a term with one warm node, as in seed 81005. |
| 93031, 93032, 93105 | A write was in doubt or unanswered with no fault. | A starved node lost the lead or an address around it. The outcome is true. |
| 93004 | `status` got no answer for 150 s, while the cells took writes. | The harness raises the nodes' priority, and the admin port lowers its own. We infer that it got no core. |
| 93103 | `--follow` lacked a `retry_of`. | Not traced. Seed 70720 had the same. |

The checker was changed three times after a finding. It takes a note that quotes a kept connection's write for its record, which seed 93013 needed. It also names the two cases of the second and third rows, and no longer fails on them. The counts above are from before those two changes.

### A writer that closes after a timeout
The manual assumes that a recipe's writer keeps one connection open. One that times out, closes in order and connects again breaks that, and many stations do so.
If its next setpoint is then lost with no record, as in the socket of a node that is stopping, the start finds the last recipe's value confirmed and its way whole. That let five of 21,502 starts run, under a fault every two seconds.
We traced two of them, and in both the writer had closed with a request unanswered. Such a close could count as a break. We didn't build that, and in one of the two the node that got the close was paused.

### A slow controller that stays overloaded
It takes 110 ms for each request, and had `max_in_flight = 4` with `timeout_ms = 200`, which is too short for that. It also works off the requests of closed connections.
After a failover, the gate kept giving its connection up and sending more polls on a new one. The controller then served nine polls a second, whose answers came too late, and no write. `status` called it hung, and advised `settle_ms`.
The same seed did the same on 9187eef8. It has no test and no line among the known issues, and we didn't try a longer `timeout_ms`.

## `qgate plant faults`
All had source and floating addresses.

| round | commit | faults | writes | verdict |
| --- | --- | --- | --- | --- |
| All kinds, with kept connections, at a load of 100 | 8bc5440b | 54 | 70,096 | safe; two outages of 2 s |
| All kinds, under load | 902d6140 | 39 | 51,217 | clean |
| A scan of 50 ms on one connection, under load | 902d6140 | 10 | 618 | safe; outages of 4 to 5 s in one restart |
| The same on the other cores | 902d6140 | 10 | 473 | clean |
| Seven kinds with kept connections, there | 902d6140 | 16 | 16,493 | clean |
| A hall with bursts, there | 902d6140 | 6 | 84,708 | clean |

The rounds under load lost half of their writes, and we didn't trace their outages. Two more ran out of time there, and have no verdict.

## The scripts of earlier bugs
Both sets ran on 8bc5440b. Each result that was new ran again on 902d6140, and those of the older set on 0.6.0 too.

| | passed | fault | not staged |
| --- | --- | --- | --- |
| The 187 scripts of 0.5.0's bugs | 171 | 4 | 12 |
| The 198 older ones | 169 | 3 | 26 |

| scripts | cause |
| --- | --- |
| `deleted_folder_of_a_removed_cell_fails_every_archive_run` | By reading, it takes its steps from a page that has moved, and so leaves out one that the manual still gives. We didn't run it with that step. |
| Six that archive a stopped cell, which pass on 0.6.0 | That now needs `--without-quorum`, and all six pass with it. |
| `full_disk_archive_deletes_a_segment_and_sticks` | Probably the same. With the option it could not be staged under the load. |
| `write_only_line_stays_shifted`, which passes on 0.6.0 | `init` refuses its plant file. It lacks `echoes`, which is probably the cause. |
| Fourteen, with `read_after_broadcast` | They passed the second or third time. Several fail as often on 0.6.0 under load. |
| `long_stall_reorders` | Bug 31, as on 0.6.0 |
| `resend_after_handover` | It was never staged here. On 0.6.0 it passed once and was not staged once. |
| `follower_costs_writes` | The machine was too busy, for 0.6.0 too. |
| The rest | As in the last check, or as the older set's notes give for 0.6.0 |

`ordinary_stations.py` can't run to its end, on 9187eef8 either. The gate closes a connection that uses a fixed id again after a missing reply, and the script doesn't connect again.
With that added, a9b0a7de and 0.6.0 ran the same commands for all ten ordinary stations. Both fail the script, since a station that sends and closes has its repeats held back at a `run_once` address.
Thirty programs at once ran all their 150 commands on both, and 109 against 120 at such an address.

## A second reading of the promises
Since 9187eef8, `docs/promises.md` has gained two conditions. A write from `unprobed_hosts` that TCP repeats after a move counts from that copy, and a denied write doesn't count against an interlock. The first is weaker than the page was, and is what bug 2900's fix leaves.

## Not tried
TLS and UDP stations, revisions and moves of a cell under faults, an upgrade between two versions, a single record's proof, a lasting overload, and an idle machine.

## The repeat on an idle machine

Commit 0bcc90ee then ran twelve campaigns and four rounds of `qgate plant faults`, on seeds 93300 to 93315, with the machine to itself. **All 16 passed.** The campaigns had 342 faults and 1.12 million commands.
A second reader found the excuse for refusals at a node's own port too wide, since any move excuses one. That can hide only lost service.
