# The independent check of the new request path

The request path was rebuilt with the aim of changing no rule, and the rule for overload was replaced. A model that wrote none of that repeated [the check of the rules](check-of-the-new-rules.md), with the same harness and fresh seeds.
It found no regression of safety, and one older fault, [bug 2600](bugs/2600-sparse-restore-passes-for-a-copy-again.md). "The base" is 46f5a9ce, from before the rebuilding.

The machine's 32 cores had a load of 45 to 390 from other work. So these runs test safety hard, and say little about service.

## The checker is stricter
[A second reader](second-reading-of-changed-tests.md) had called it too loose in two places. [This patch](check-of-the-new-path.patch) tightens both, and was in force for every run.

- A retry that overtakes its first try is excused only if the station itself had left, and no longer if the gate had ended the connection. Seed 70718, which needed the excuse, still passes.
- A write may be four fifths of the timeout old, plus three round trips only as long as a deadline still fits before the timeout. A slow handshake excuses no more. A planted write of 520 ms behind such a handshake is caught.

## The promises
Seeds 81001 to 81006 ran on ecb1b523, and so did 81021 to 81023 with unusual settings for the devices. Seeds 81041 to 81046 ran on ec8888c8, without priority.
Together they had 370 faults, 487,334 commands and 632,406 answered polls. Nine runs passed, and six failed.

| promise | checked against | verdict |
| --- | --- | --- |
| P1: logged on two disks first | every write at a controller, and those sent under two frozen disks | held, but see seed 81023 |
| P2: on time or never, with a true outcome | each departure's packets | held |
| An abandoned command doesn't run | each arrival's packets | held |
| P3: one chain without gaps | every copy, those from before a wipe included, and `verify` | held |
| The cell survives the loss of one disk | `status` at each run's end | **stopped once**, by bug 2600 |
| P4: in order, and no record twice | every arrival at a controller | held |
| A resend doesn't run again | 2,506 commands that were resent after they had run | held; 11 ran twice under stated assumptions |
| A confirmed command can be repeated | every repeat | **three were held back** with no fault near, as traced below |
| Confirmations and exception 10 are true | 457,425 and 5,478 | held |
| No reply passes for another request's, and a read-back sees its write | every answered poll | held |
| P5: refused writes are logged or counted | every write that reached a live node's open connection | held, but see seed 81023 |
| `state`, `--changes` and `--follow` are true | what the controllers held | held |
| Two nodes that were down leave a break | 350 breaks | held; seed 81005 had eight more than the checker expects |

## The runs that failed
None was run again, and the checker excuses none of them.

| seed | finding | trace |
| --- | --- | --- |
| 81023 | The cells waited for `accept-loss` to the end, and 16 writes that had run showed in no log. | Bug 2600, by its timing and by staging on both builds. A stopped node shows only what it knows to be committed, which gave the same findings in [bug 2080](bugs/2080-caught-up-node-counts-as-a-copy.md). This run's folders weren't kept, so that is inferred here. |
| 81005 | A break with only one node down | A killed node was slow to start, and met its first peer while the other was muted. That term had one warm node, which is a break by the rule. Staged by hand, both builds log it. |
| 81021 | A repeat at a `run_once` address was held back. | The connection's previous answer had taken 608 ms, so its station might have been a reply behind. That earns no receipt, by the rule of bug 1806. |
| 81042, 81043 | A repeat was held back. | The answers took 292 and 288 ms, just inside the promised 300. The starved nodes' probes were up to 340 and 250 ms apart, so the last proof that they had read was probably too old. That is the promise's edge on a starved node. We didn't stage it on the base. |
| 81021, 81041 | Writes were in doubt with no fault. | A starved leader was replaced with a write on its way, in the one case of each that we traced. The outcome is true. |

Without a fault, 2 of some 10,000 prompt answers lacked a receipt in seed 81021, and 13 of some 5,400 in the busier seed 81005. Six kept runs from before the rebuilding have 0 to 11.

## `qgate plant faults`
Both rounds ran on ecb1b523, with source and floating addresses and stations that wait for their answers. Both were clean.

| round | faults | writes |
| --- | --- | --- |
| All kinds, a fifth overlapping, with `--window 1` | 115 | 125,652 |
| Ten kinds in an overload: 40,000 polls a second on a tick of 100 ms, `--window 2`, four crowded cores | 40 | 187,698 |

The second round left 76% of its polls unanswered, which counts those that a station gave up in its own queue. So we ran its load for 5 s without faults, in turn on both builds.

| of 199,983 polls and 14,878 writes | the base | ecb1b523 |
| --- | --- | --- |
| Polls unanswered | 66,571; 79,288 | 87,988; 90,807 |
| Writes lost | 61; 0 | 47; 3 |

**On starved cores, deferring served fewer polls than dropping did, and saved no writes.** Two runs under a load of 150 prove little, and [an idle machine](deferred-polls.md) showed the reverse. It is worth measuring again.

## The scripts of earlier bugs
Of the 187 scripts of 0.5.0's bugs, 186 ran to an end: 176 passed, 3 showed their fault and 7 could not be staged. Most ran on ecb1b523, and the 52 on stations, devices and the network ran on ec8888c8. All ten ran on the base too.

| script | new | the base | cause |
| --- | --- | --- | --- |
| `distant_station_cannot_repeat_a_command` | fault: 0 of 10 doses ran | fault: 1 ran | Since bug 2283, a round trip of 400 ms needs `station_timeout_ms`. `status` names it, and with it all 10 run. |
| `full_disk_archive_deletes_a_segment_and_sticks` | fault | not staged, under the load | By reading, it archives a stopped cell, which needs `--without-quorum` on both builds (1332). We didn't run it with that. |
| `stalled_scrapes_hold_their_answers_for_ever` | not staged, twice | passed | **Untraced.** Its 1,200 cells didn't become healthy in a minute. With 200 cells, both builds took under 4 s and the same processor time. |
| `one_slow_clock_in_a_release_taints_all_history` | fault | the same | It looks for a report's former words. |
| Four on revisions, and two on distant stations in a planned stop | not staged | the same | Not traced |

## Not tried
A quiet machine, the campaign with TLS or UDP stations, revisions and moves under faults, a hall's flood, and the script that takes nine minutes.
