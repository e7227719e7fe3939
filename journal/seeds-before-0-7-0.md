# The seeds before release 0.7.0

On commit e9c11fd5, 28 of the 330,000 seeds from 920000000 on had failed, and nobody had traced them. [An earlier run](seeds-after-the-move.md) had left its checkers as they were. At one failure in 5,000 seeds, a real one could hide among the rest.
A model traced them all on that commit, and then ran fresh seeds on the newer ones.

**Two of their causes were faults of the product.** One is a wrong answer, [bug 2700](bugs/2700-restarted-leader-forgets-exception-10.md), and one wastes memory, [bug 2701](bugs/2701-idle-connection-keeps-its-last-burst.md). The fresh seeds then found two false receipts, [bug 2702](bugs/2702-timeout-passes-for-a-brief-connection.md) and [bug 2703](bugs/2703-reset-at-the-timeout-earns-a-receipt.md).

## The count
**The aim of a million fresh seeds was missed.** Six threads at the lowest priority on a full machine ran 343,400, and no one commit had more than 99,000.

| commit | first seed | seeds without `--keep` | failed | with `--keep` | failed |
| --- | --- | --- | --- | --- | --- |
| e9c11fd5, with its old checkers | 930000000 | 43,200 | 18 | | |
| The same, with most changes to the checkers | 931000000 | 99,000 | 3 | | |
| 998ec6ca | 932010000 | 58,800 | 11 | 3,000 | 113 |
| d01500b2, or just before | 933000000 | 44,800 | 1 | | |
| 7b56bdc7 | 934000000 | 53,950 | 5 | 3,000 | 5 |
| 38ee957e | 935100000 | 33,650 | 1 | 4,000 | 10 |

Each failure without `--keep` is of a kind in the table below. Four more at 998ec6ca than it lists had the last writes `held`, as the first fix for bug 2700 did. The failures with `--keep` were left to the work on kept connections, which was under way.

## The method
A change to a checker leaves a seed's course alone. So each verdict below was tried: with the change, that very seed passes all checkers, including those that its first failure had kept from judging it. The seeds of the earlier run still took their old courses, and were tried too.
The numbers of 14 of the 28 were lost. They had failed `FlushedFirst`, `RightReplies` and `TrueOutcomes`. Fresh seeds gave more of the first two kinds, and the earlier run had all three, but that those 14 had the same causes is inferred.

## What was wrong, and what changed

| seeds | checker | what happened | change |
| --- | --- | --- | --- |
| `--lossy` 920269136 | `TrueRefusals` | A restarted leader ran a try that had been refused. | The product, bug 2700 |
| `--lossy` 920038047, `--no-ids` 920203783, 920313592 | `BoundedMemory` | Idle connections kept their last bursts. The simulator's own list of milestones, of up to 330 kB, was also counted as the engine's. | The product, bug 2701. That list is freed before the engine is measured. |
| `--repeats` 920020314, and again 920203783 | `BoundedMemory` | The engine was measured 5 s after a flood, while it still had to remember refusals and possible retries. Two seconds later the first had 0.5 MB in place of 2.8. | A run of over 5,000 requests rests for 13 s. The limit is the same. |
| `--no-ids` 920272207 | `Accounted` | The operator gave up a step of a move, while the node went on leaving. The model then stopped it as in a crash, and lost the 40 writes that it had kept for its successors. | The model flushes whenever a node has drained in order to leave its cell, as a real one does. |
| `--no-ids` 920055556 | `OneChain` | Two rolled-back machines were replaced and ran on, and the third was rolled back too. They began a second chain. | That is bug 1330, which the manual assumes away. The model loses no disk while two such machines run. |
| `--lossy` 920043051, 920193205 and 930010135, `--scans` 920213798, `--no-ids` 910032102 | `TrueConfirmations` | A station gave up a write that had an id, and sent a new command with the same id and bytes. It got the first one's answer. | The promise says so. The excuse needs the same connection, 100 ms between the two, an id of the first one's own, and a run whose answer nothing else has taken. |
| `--repeats` 910048108 | `TrueConfirmations` | The same for a poll, which got the newer read. | The same excuse |
| 920159571 | `ConnectionOrder` | A poll passed a write of other registers 39 ms after that came. Its node had been paused for the 15 ms before, and counts a deadline from when it last saw the socket empty. | The checker counts from the start of such a pause. |
| `--lossy` 920330622 | `NoStaleBacklog` | With 9,000 connections in half a second, a write ran that TCP had kept for 200 ms. It is logged as `undated`, as P2 allows. | Excused, if the record says so and the plant may be overloaded. |
| `--lossy` 920257462 | `OnlyRepeatsHeldBack` | A retry lay for 130 ms between paused nodes, and was logged as `duplicate` behind its original's receipt. We infer that the pauses had made its leader date it before that original's end. | Excused, if no disk had it by its deadline, since it was then lost anyway. |
| 910049662, which was not settled | `OnlyRepeatsHeldBack` | A node kept three connections unread for a handover. Their times are then as uncertain as that wait, so the newest seemed older than a drop on the oldest. The index of repeats is not at fault. | The checker takes the handover for the time of either request. |
| `--repeats` 920246732 | `TrueBreaks` | One node was replaced, and another was unplugged for 3 s just afterwards. When that came back, the first had to recover, so only one was warm. | The checker also counts the faults that came just before a fault that was still in force. |
| `--lossy` 910000149 and others | `FlushedFirst` | A probe used function 2. | Functions 1 to 4 are reads. |
| `--repeats` 910003717, `--mixed` 910001615 | `TrueOutcomes` | A fault blurred a write's time in a handover. | The checker allows for that as it does on the way to the leader. |
| `--scans` 932125507 at 998ec6ca | `TrueOutcomes` | A handover came between a frame's two pieces, and its wait counted from the first. | The checker counts from there too. |
| `--repeats` 932122821 at 998ec6ca | `TrueReceipts` | A station timed out on one write, and its close crossed the answer to another that it had sent 600 ms later. That earned `closed`. The earlier entry has the same as 722519, and the manual assumes it away. | The checker takes a connection for a pipeline only if a request came within 300 ms, as the gate does. The seed had changed its course before this could be tried. |
| `--lossy` 932115049 and 932123347, `--slow` 932022734 and 932109848, `--repeats` 932016071, at 998ec6ca | `Progress`, `OnlyRepeatsHeldBack` | The first fix for bug 2700 barred too much. | The product, as that bug says. One had 7,849 drops, where the bar remains, so after a flood the model's unprobed stations take new connections for their last writes. |
| 910026555, 930003000, `--healthy` 930018598 and others | `RightReplies` | A poll waited behind a write, and its station reset the connection. | Excused without a fault too, if the station stopped reading before that poll's timeout. |
| `--slow` 910000715, 930017224 and 931017904 | `RightReplies` | A poll timed out at a device that was busy throughout. | The checker counts the requests that ran meanwhile, and one scan for the end. |
| `--slow` 910002203 and 931073044, and 933018682 at d01500b2 | `StaysInService`, `TrueOutcomes` | A write was `held` behind one that had expired unacknowledged, which is that reason's very definition. In the second, the acknowledgement had come 55 ms before, but only the write's end lifts such a hold. The new write would have waited two scans in that device. | Excused for slow scans, until the earlier write is answered. |
| `--healthy` 931037137 | `StaysInService` | A healthy cell with a saturated controller handed its lead over, and 21 writes were `held`. | None. That is the open [bug 1392](bugs/1392-lead-moves-with-no-fault.md). |
| `--slow` 930017303 and eight more | `Progress` | The run's last writes went one at a time, even to different controllers, so the test itself took up to 1 s of its 2.5. In the seed that was read, a hold took 0.9 s more, and the probes of two devices 0.5 s each. | The last writes go to all controllers at once. The limit is the same. This changes a seed's course. |
| 934002559 at 7b56bdc7 | `TrueReceipts` | A station's timeout of 101 ms passed for a reset within 100 ms of connecting. | The product, bug 2702 |
| `--no-ids` 934016375 at 7b56bdc7 | `RightReplies` | Two disks had failed, and the cell waited for its operator. A lone node doesn't poll a line without ids, as P5 says. | Excused while nothing commits before a loss is accepted. |
| `--lossy` 934043972 at 7b56bdc7 | `OnlyRepeatsHeldBack` | A retry lay for 77 ms in a held link, and was logged as `duplicate` after its first try's drop. It was too late to run anyway. We infer that the link had made its connection seem older than that drop. | None yet. The excuse of 920257462 would fit, but covers only an original that has run. |
| `--slow` 934010531 at 7b56bdc7 | `Progress` | Writes were served after 2.7 s. A hold took 1 s, and then 12 probes took a scan of 75 ms each. | None. Each step is by the manual, and the limit stays. |
| `--fuzz` 934009458 at 7b56bdc7 | A panic | An altered term overflowed in that day's code for carried connections. | The product, in that work |
| `--repeats` 935124700 at 38ee957e | `RunsOnce` | A reset at the station's very timeout earned `closed`. | The product, bug 2703 |

The earlier entry blamed `scrap_replaced` for an `Accounted` failure. It was left alone: the checker already excuses a process that is switched off after its successor has started, and no seed has shown otherwise since.
The second step of `--lossy` 501323 has not come up again either, and has no excuse.

## Wrong guesses
- The 40 lost writes looked just like [bug 2020](bugs/2020-move-discards-writes.md), and then like `scrap_replaced`. A table of unlogged and counted writes for each process showed that they were those of a node which had stopped by plan.
- For `ConnectionOrder`, the record's `early_ms` should have given the deadline's start. It is 0 unless the error could mislead a search.
- The excuse for a retry between paused nodes was first tried before the older rules. The census then showed it 800 times in 6,000 seeds, where one seed in 330,000 needs it.
- `StaysInService` was about to excuse a hold during a planned handover. The expected failure of bug 1392 then passed, which showed that the excuse would have hidden a known bug.

## The four rises in the census
They were chance. These are five blocks of fresh seeds, all on one engine:

| count | mode and seeds in a block | the blocks | the earlier rise, for as many seeds |
| --- | --- | --- | --- |
| Holds of bug 1082 | `--repeats`, 3,000 | 66, 165, 53, 145, 107 | 110 to 155 |
| Polls that may have been one behind | `--no-ids`, 2,000 | 39, 36, 169, 88, 157 | 135 to 154 |
| Double runs under the same id | `--repeats`, 3,000 | 378, 358, 345, 408, 378 | 383 to 448 |
| Replies under an id that was reused in a cut | `--lossy`, 3,000 | 7, 5, 6, 5, 6 | 2 to 7 |

The third is now at its former level. The fourth stays at the higher one, but the lower rests on four cases.

## A second reading
A model that had written none of these changes compared each with [the promises](../docs/promises.md). **None had hidden a wrong answer that we know of, but seven excused more than their reasons cover,** and were narrowed.
Four of those were tried on e9c11fd5, where their seeds still take their courses: 910048108, 920159571, 920330622 and 920246732 all pass. The seeds of the others can't be tried that way.

| change | verdict |
| --- | --- |
| `confirmations.rs`: a poll gets a later equal poll's answer | **Narrowed.** It isn't "the same excuse" as a write's. The station of 910048108 has no ids, and the promise about resends speaks only of commands. The rule is that the tries of a request get one reply, and that answer is true of the first poll unless it shows a later write of the same connection. The excuse allowed such a write, and no longer does. |
| `confirmations.rs`: a new command gets an unanswered one's answer | It is the promise's own sentence, and asks for more than that. |
| `gate.rs`: an undated write | **Narrowed.** P2 allows it only past the budget for probes, and the checker took any busy plant for that. It now needs over 160 connections in the run too. That is still no proof that the budget was spent. |
| `gate.rs`: functions 1 to 4 | Right. They are the plain reads of P1. |
| `stations.rs`: a poll passes a write after a pause | **Narrowed.** After a long pause the write counted as expired before it had come. It now counts from no sooner than a deadline before it left. |
| `stations.rs`: a line without ids has no leader | **Narrowed.** Any loss that was accepted later in the run would do. Now nothing may commit from the poll until that acceptance. |
| `stations.rs`: a busy device, and a station that has left | Both cost only a poll, which no promise guards. The second needs a station that gave up early. |
| `breaks.rs` | **Narrowed.** Any fault made the checker look further back, even a controller's. Now only one that takes a node away does. |
| `ending.rs`: new connections for the last writes | **Narrowed** from 1,000 requests to 1,000 unanswered writes, since the bar needs 1,024 drops. That cost is in the internals, and not among the known issues. |
| `ending.rs`: 13 s of rest, and the last writes side by side | Sound. No promise says how soon memory is freed or an outcome is logged, and the 2.5 s stand. |
| `is_unseen` in `recipes.rs` | **Narrowed.** A server that pipelines keeps its connection whatever its other habits, so the assumption doesn't cover it. |
| `attempts.rs`: a pipeline is known by 300 ms | Covered, since such a station gives up its younger write sooner than `station_timeout_ms`. It copies the gate's rule and not that assumption, and stays strict for `run_once`. |
| `repeats.rs`: a retry that was kept from its leader, and a handover's time | Each lets a write be held back, and neither lets one run. The first was lost anyway. |
| `ledger.rs`: the error of a wait | It allows only a wait that is overstated, and only in a handover. The changes to the counts apply only to kept connections. |
| `evidence.rs` and `service.rs`: a hold behind a slow write | It is the definition of `held`, and applies only to slow scans. |
| `nemesis.rs` | Two former machines that run on already break the assumption of bug 1330. |
| `machine.rs` | It follows a real node that leaves a cell and runs on. That was judged from the model's code alone. |

What remained of bug 2703 was a fault and no assumption. It is [bug 2960](bugs/2960-first-write-seems-a-tick-younger.md).

The whole suite passed on 1a06475d. With the fix for bug 2960 one test failed, which led to [bug 2961](bugs/2961-leader-keeps-dead-answers.md). These fresh seeds were of every kind but `--keep`, and none failed. They are too few to show a rate below one in 10,000.

| engine | first seed | seeds |
| --- | --- | --- |
| 1a06475d | 940000000 | 3,500 |
| 4665b38f, with the narrower excuses and the fix for bug 2960 | 941000000 | 10,740 |
| 0acabc45, with those and the fix for bug 2961 | 942000000 | 25,060 |

## A third reading
A model that had written none of the seven narrowings read them in commit c87fc847. **Each only narrows, and none excuses a broken promise that we can construct.** Three are still a little wider than their reasons.

| narrowing | verdict |
| --- | --- |
| A later equal poll's answer, a line without a leader, and `is_unseen` | As strict as the promises |
| The last writes on new connections | It takes 1,001 unanswered writes, where the bar takes 1,024 drops. That concerns only service. |
| An undated write | It counts all connections of a run, and not those of one loop at one time. The record must still say `undated`, as P2 has it, and 96,000 seeds never used the excuse. |
| A poll behind a write after a pause | It allows a whole deadline before the write left, where nine tenths would do. That concerns only polls of other registers. |
| `TrueBreaks` | It counts faults and not nodes, so two faults of one node within its window excuse a break. It does show that no single fault makes one. |

The last change to the case `returning_holder_gives_its_address_up` only turned its expected failure into a pass. It shows its fault on 0.6.0, and none on the new code. It looks for words of `qgate status`, so it would pass in silence if those changed.

## The seeds of the last day
**The million was missed again.** Eight threads at the lowest priority on a full machine finished 185,500 fresh seeds of all ten kinds, and none on the release's own commit.

| commit | first seed | seeds without `--keep` | failed | with `--keep` | failed |
| --- | --- | --- | --- | --- | --- |
| 9187eef8 | 950000000 | 91,900 | 2 | 4,800 | 6 |
| 977b8b20 | 951000000 | 56,300 | 3 | 3,600 | 7 |
| 6465b661 | 952000000 | 27,700 | 0 | 1,200 | 0 |

Two more failed `Survival` in batches of `--keep` that didn't finish. One checker was changed for these.

| seeds | checker | what happened | change |
| --- | --- | --- | --- |
| 950042003 | `OneReply` | The model stopped a node that was leaving its cell between an answer and the reply. | The model finishes that turn. |
| `--slow` 950057762 | `Progress` | Writes were served after 2.7 s. We took it for the kind of 934010531, and didn't read it. | None |
| `--lossy` 951044493 | `Progress` | A line without ids probed with function 1 for 5 s. The model's controller answered that in a wrong size, so no answer proved anything. By the code, a real device that did so would be probed 64 times. | The model gives the true size. The seed then passed, but on a later commit. |
| `--slow` 951027965, `--lossy` 951045445 | `TrueConfirmations` | A station without ids timed out, went on using its connection, and took a reply that the network had delayed. | None. The promises assume that away, and the checker's excuse misses these two. |
| `--keep` 951029339 | `NoStaleBacklog` | An abandoned write ran after its holder's pause. | The product, [bug 3002](bugs/3002-probes-end-a-drain-behind-unnoted-bytes.md) |
| `--keep` 950029032 and 950039115 | `Progress` | In the first, a station without timestamps took a woken holder's exception 10, and its heir then discarded all its segments for 2.5 s. The second ends alike. | None from this run |
| `--keep` 950009280, 950019012, 950029374, 951009027, 951048972 and 951059316 | `TrueOutcomes` | A logged wait was 1.2 to 1.7 ms too long. We traced the last, and the others no longer fail. | The checker, [bug 3340](bugs/3340-checker-takes-an-heir-for-the-proposer.md) |
| `--keep` 950079334, 951029270, 951049024, 951059119 and 952029356 | `Survival` | A connection broke in a lone fault. | None. Three are read below. |
| `--keep` 950009422 | `OnlyRepeatsHeldBack` | A retry was held back, although its first try had been dropped around a takeover. | None. It looks like [bug 3125](bugs/3125-heir-holds-back-a-dropped-writes-retry.md), and no longer fails. |
| `--keep` 950079190 | None | It ran for over two minutes, and was stopped. A profile has most of that in `Commands::compare`, which lists all equal attempts for each suspect, and this seed floods a cell with repeats. | None |

Seed 3121381 of `--keep`, from another run, was [bug 3001](bugs/3001-pipeline-behind-a-retry-is-a-reply-behind.md).

## The seeds after the last merges
The simulator's own tests passed on each of these builds. The machine was full, so the counts are small.

| build | first seed | seeds without `--keep` | failed | with `--keep` | failed |
| --- | --- | --- | --- | --- | --- |
| bd92bc2a | 953000000 | 26,900 | 0 | 1,200 | 2 |
| The logic of 98628d97 | 954000000 | 35,500 | 1 | 1,800 | 4 |
| The same with the fix for bug 3342 | 955000000 | 8,900 | 0 | 0 | 0 |

| seeds | checker | what happened | change |
| --- | --- | --- | --- |
| `--keep` 954019428 | `KeptInTime` | **A write ran after 59.6 ms.** | None. It is the open [bug 3343](bugs/3343-heir-runs-a-write-from-a-stalled-cable-late.md). |
| `--slow` 954007635 | A panic | A loop spun on its line's timer. | The product, [bug 3342](bugs/3342-a-closed-connection-for-polls-spins-the-loop.md) |
| `--keep` 953019099 | `TrueOutcomes` | A wait seemed 1.2 ms too long. | The checker, bug 3340 |
| `--keep` 950079334 | `Survival` | The model's power cut lasted 0.9 ms. The holder was back before anybody missed it, so there was no heir. | None. No machine starts so fast. |
| `--keep` 951049024, 952029356 and 953009055 | `Survival` | The heir kept the connection, but dropped its writes, since the controller takes one connection and the cell has no source address. When the former holder returned, the address went back without that connection. The station of the second waited a second for its reset. | None. We infer that a holder which can't reach its controller gets no time for a handover. |
| `--keep` 954028935 and 954029279 | `Survival` | A connection broke in a lone power cut. | **Not traced** |
| `--keep` 954029455 | `OnlyRepeatsHeldBack` | It has the words of bug 3125. | **Not traced** |
