# A second reading of the changed tests, the last fixes and the new assumptions

A model that had written none of them read the changes from 400764ed to 61349153. It built and ran nothing, so **every finding here comes from reading, and none has been staged.**

## The tests

The rule is that a test's limits, timing, workload and seed stay, unless the test is wrong or a new rule makes its steps impossible. "It passed only by its seed" shows that the product misses the limit. That calls for a fix or an expected failure, and not for a wider limit.

| change | verdict | reason, and what to restore |
| --- | --- | --- |
| `refusals_end_soon…`, 400 to 500 ms | Looser without need | No rule asks for it, and no figure shows that 0.6.0 also took up to 420 ms. Restore 400 ms. If seeds miss it, keep that as an expected failure beside the 500. |
| `one_cut_link…`, 500 to 700 ms | Looser without need | The same. Restore 500 ms. |
| Bug 940's repeat, 270 to 225 ms | Looser without need | The old test was an expected failure, and its fault still exists. By the bug's own account it began at 225 ms, so the new test stops where the fault starts. Rule 1 allows 400 ms, and the loss comes from the pace of probes. Keep the new test, restore 270 ms at all moments as an expected failure, and list the bug again. |
| Short stalls, nine lost polls in 300 seeds | Looser without need | It would still catch bug 500. But no test now demands no loss for requests 0.1 ms apart, or for stalls of 26 and 29 ms. Restore that as an expected failure of bug 501. |
| `no_poll_is_lost…commits…` | As strict, for stalls over 29 ms | It has 24 seeds where one half had three. Those three contradicted the expected failure beside them, so that half was wrong. |
| `…notice_no_move` | Looser without need | It excuses any number of polls, if any write of that connection was sent meanwhile, even in a move. The checker's own excuse also needs overlapping registers and a wait of a third of the deadline. Demand both, or restore "all are heard". |
| `a_node_that_soon_leads_again…` | As strict | The old staging raced. The 5 ms come out of the 50. |
| `node_that_has_copied_history…`, 5 to 9 s | As strict | Only the staging waits longer. The write must be remembered for longer, and the verdict is unchanged. |
| The simulator's move operator | As strict | Like the command, it now sends no node away for a record that the cell has gone on without. It also takes a running node's bequest. That test has eight seeds in place of one. |
| Side-by-side devices | As strict, for all earlier seeds | Both allowances are nil for other plants. In the new seeds the busy excuse counts a whole scan for each request on either connection, and has no cap, so they say little about lost polls. |
| `a_line_without_ids_is_served_by_distant_nodes…` | Looser without need | It now searches 32 seeds for one that elects node a, and skips those that elect nobody in 30 s. Restore a fixed seed, and list the failed elections as a bug. |
| `dozing_station_loses_writes` with `…cannot_repeat` | Looser, forced by the gate's rule 2 | An equal frame needs a receipt within the station's timeout. The two cases together keep the old steps. Neither checks that `status` names the setting. |
| `ipv6_forwarding_passes_writes` | As strict | It is new, and proves twice that packets pass without a block. It ignores whether a running node lays its firewall rules again, which should be a `require`. |
| `lapse_that_never_was` | As strict | It has the three histories on real nodes. The pump's write should be a `require`. |
| 1325's two cases | Looser, forced by the log's rule 1 | The disks equal those of a power cut. The snapshot's case holds four readers to it. |
| 1370's case | As strict, but for one line | The old test demanded the first try's index, and this one takes any `retry_of`. Compare it with the first run's index. |
| 1374's, 1867's and 1868's cases | As strict or stricter | They demand the right values, both ends of the lapse, and four kinds of absence. |
| `boots.py` | As strict | A boot now also loses the new blocks. |
| `readers.py` | As strict | A note of a break excuses no missing write. `--records-only` follows the log's rule 6, and is given only for an export that says it has no seal. |
| `released.rs` | Looser, forced by the log's rules 1, 5 and 6 and the gate's rule 4 | An upgrade is a break, old exports lack seals, and two settings shut a controller. The Python verifier gets `--records-only` even for 0.6.0's sealed export, which needs none. Drop it there. |
| `sequels.rs` | Looser, forced by the gate's rule 4 | Service after an undeclared exception 5 is now a refusal. The checks for wrong values are stricter, with repeats and changes of leader. Its random test may now answer nothing if a refusal is noted. |
| `readers.rs` of the line | As strict, but for time | The drive's test now passes without a count of stations. Two-slot devices get 45 scans in place of 15, and one that evicts gets no second connection. The fix of bug 443 forces both. |
| The campaign's checker: format 7, exception 4, withheld replies, resets | Looser, forced by the gate's rules 2 and 3, or the checker was wrong | Both new excuses come with a new check, and several old ones are gone. |
| Its excuse for bug 1601 | Looser without need | It covers any overtaking retry within 500 ms. The promise holds for a sooner one if the gate ended the connection, which is the usual retry after a kill. Excuse it only if the station itself left, as it did in seed 70718. |
| Its limit on a write's age | Looser without need, past 500 ms | Rule 1 forces 400 ms. But three times the handshake passes up to 1.3 s in silence, for the connection's whole life, where the old checker counted each such run. Report every run past the timeout, as bug 2283. |

## The fixes

**The fix of bug 2281 is incomplete.** `Probes::expect` leaves `lost_at` as it is, and only `handle_sent` clears it. After any quick answer it holds a time that is soon past. An extra probe is then owed an answer only until the next look, where `forget_lost` drops it. If a queue has begun meanwhile, its answer passes for the next probe's and dates the proof too late, which is the bug itself. An extra probe should clear `lost_at`. A test needs the queue to begin between the last answer and the extra probe.

**The fix of bug 2321 reopens a narrow hole.** The extra probe exists because an earlier leader's write can come in behind the probes. Exception 5 now skips it. If that exception is the earlier write's, it becomes this write's answer and clears the unit's debts. With `after_exception_5 = "nothing"` the line then goes on at once, and this write's own reply can confirm the next like write. It takes a write that outlasts `transit_max_ms`, which the promises assume away but this path was built for. Note the exception at once, and still probe.

**The fix of bug 2060 takes a silence for proof.** A trial that gets no answer in three quarters of the timeout sets `Room::Short`, which ends the guard for a commanded drive. A device that evicts looks the same if it stalls or loses packets during the trial. The next trial, a second or more later, can then close the drive's connection. One eviction of a one-slot drive after a failover is untraced, and may be this. Keep the guard after a silence.

The fixes of bugs 2340, 2320 and 2323 show no mistake. In 2340's, each drop removes its suspect, so the loop ends, and the old judge still gives the verdicts. That of 2322 does what it says, and gives no other registers' values.

## The assumptions

Any two histories can both be refused. So I call it a choice where the gate can see the danger, and passes the doubtful thing as sound although a cure is known.

Three entries are choices, and belong among the known bugs or limits.

- **A unit that ignores the probe and runs behind (2322).** The two histories exist, but the line knows that it is in doubt, and kept that reply back until this fix. Rule 4 lets only an unmistakable reply through, and `answers_reads = false` already declares such a unit. Polls can now get values from before they were asked, with no declaration and no word in `status`.
- **A station without ids takes a late reply,** in both halves. For a reply that its link keeps, [the journal](receipts-and-spent-ids.md) says that the node could see it and close, and that this wasn't built. For a first request, the gate knowingly sends a late answer so that a slow device needs no setting.
- **uIP hides one lost segment.** The histories exist, but the node already marks such stacks by `hides_backlog`, and still logs their writes as dated. Calling them undated was [rejected for its cost](a-write-proves-its-age.md).

Two hold, with a caveat. A station that closes with an answer unread sends a reset on Linux, so its twin is one that reads and then closes abortively, and the entry should say so. The invented end of a folder has its twin in a killed node, but passing a lone folder with exit code 0 departs from the log's rule 6.

The others have two histories that look the same: the impatient station, the proxy, bugs 1601, 1305 and 1511, the poll on a timer, the reply that a serial line lost, two network cards, the brief bypass, the write-only device, the stall across a change of leader, the unlogged exception 5, the unasked reply, the missed revocation, old images, two wrong clocks and snapshots. The one on both blocks is a condition on the machine, since no node runs then.

## What was restored

The old limits are back for the refusals after a flood (400 ms), the cut link (500 ms) and the repeated write (270 ms). The product misses all three, so they are expected failures of bugs [2360](bugs/2360-refusals-outlast-a-flood.md), [2361](bugs/2361-cut-link-strands-a-node.md) and [940](bugs/940-one-lost-packet-passes-for-a-cut.md), beside the wider tests. Short stalls may cost no poll again. That holds for requests 0.1 ms apart, and is an expected failure of bug 501 for those that are read together. The test of distant nodes has its fixed seed, and their failed elections are [bug 2362](bugs/2362-distant-nodes-elect-nobody.md). `…notice_no_move` excuses a poll only for a later write of its registers that has waited a third of the deadline. 1370's case compares `retry_of` with the first run's index, and 0.6.0's export is checked with its seal. Those three pass. This paragraph doesn't cover the campaign's checker, the fixes or the assumptions.

## The last day's changes
A model that had written none of them read every test, checker and step of CI that changed after commit 9187eef8. **Three are looser, each for a sound reason, and none was restored.**

| what changed | verdict | why |
| --- | --- | --- |
| `a_timetable_carries_more`, now in `full_nodes.rs` | **Looser** | The same load may lose 14% of its polls in place of 9%, and still no write. That is the [measured price](full-nodes.md) of removing the timetable. The entry has 13% for a like load, and the test's comment 19% without the rule, so the bound still tells them apart. The load and the other two tests are unchanged. |
| The timetable's ten unit tests | Gone with their code | Two new tests in `full_nodes.rs` cover the rules that replace it. |
| The test of a stop's moves in `handover.rs` | **Looser in time,** stricter in order | A stop of 63 cells may take 2.3 s in place of 0.9, since cells now move one after another. It checks that at every step. No test covers a stop whose turns all run out, and that hid [bug 3341](bugs/3341-a-stop-is-cut-off-before-its-last-turn.md). |
| Bug 2942's test in `closes.rs` | As strict, but for one line | It demands the next connection at the first try, which is what the missing socket stood for. The test beside it allows a reset whenever `can_free_ports` says no, so it can't show that this function is wrong. |
| The model's end of a node that leaves a cell | **Looser,** and right | It waits for replies that are ready to send, and not for those that gather. A planned stop of the whole node is judged as before. |
| The model's answers to functions 1 and 2 | Stricter | They have their true size. |
| Bug 2943's test in `kept.rs` | Stricter | It was an expected failure, and now demands that the log accounts for exactly the writes that came. |
| The plant's capture | Stricter | It now sees what is sent to floating addresses, and takes a segment's first arrival. |
| `readers.rs` of the line | As strict | Two tests wait one scan first, so that their poll is still at the device when the write comes. No limit changed. |
| `released.rs` | As strict | Each earlier release is held to the same things, and format 7 joins them. |
| The station's rig, `moves.rs` and `halls.rs` | As strict | Tests were only added. The rig now counts probes where it had panicked, but allows one only in a test that gives it a position. |
| `browser.mjs`, and the fake loop in `threads/tests.rs` | As strict | One has a label's new words, and the other takes one order in each turn. |
| The fault cases' runner | As strict | It runs 12 cases at once in CI in place of 8, and the long ones first. No limit changed, so the risk is a false failure. |
| `planted/run` | As strict | It still needs every bug caught, and every set of tests to pass without a bug. |
| `.ci/run` and `nextest.toml` | Stricter | It goes on after a failure, and installs a release build. Its two sets of Rust tests are a filter and its negation. |

We ran `.ci/run` with a stub for each of its 18 steps. Each ran exactly once, and an error in the middle of any one made the whole run fail.
