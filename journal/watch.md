# Changes behind the gate's back

## The problem

The chain has what was commanded. If somebody turns a setpoint at the controller's own panel, `state` and a report go on calling the written value certain, though every poll that passes through the gate shows another.
Format 5 had the record `observed`, and `state`, the report and the console read it. No node wrote it.

The hard part is the false alarm. The record accuses somebody, and `state` takes its value as the truth.

## The rule

A poll's value is logged if it isn't the one that the chain gives. It counts as a change if nothing in the log can have put it there. `gate/egress/watch.rs` has the leader's part, and `state/polls.rs` the readers'.

| what is in the log | what it explains |
| --- | --- |
| A write without an outcome, committed or not | Any value at its addresses |
| A confirmed write | Any value in a poll that left before its outcome was applied. If it changed the value, for `timeout_ms` more, since some devices confirm a write a scan before they show it. |
| A write in doubt, without an answer, or with an exception that isn't a refusal | Its own value for a minute, even after a later confirmed write |
| An answer that confirms something else | Any value at its addresses for a minute |
| The last write to another unit | Its own value, since many devices ignore the unit id |
| A passed connection to the host, a vendor's function, a loss, a renaming | Anything. The next poll gives the values. |

Every node folds the committed chain, so a new leader knows the values at once. The leader appends the record itself, and never offers it to a successor. A deposed leader may see its successor's writes in its polls, but its records can't commit.

## The options

These were weighed on paper, and only the chosen ones were built.

| choice | taken | rejected, and why |
| --- | --- | --- |
| Who keeps the values | All three nodes | The leader alone, from its own writes' results, would cost a third as much. It would forget everything at each change of leader, and leads move for load too. |
| After a restart | The first poll is logged, and readers judge it | Values in the chain's summary would survive, but change the stored format and burden every checkpoint. |
| A write in doubt | It explains only its own value | Going blind until the next confirmed write is simpler, but setpoints stay unwritten for weeks. It is also wrong, since a stalled write can overtake that next one. |
| A write of the same value | It needs no wait | With a wait after every write, a SCADA server that rewrites its setpoints each second would switch the watch off unnoticed. |
| Another unit | It explains only its own value | Separate units raise false alarms on a device that ignores the id. Forgetting at each write blinds a gateway with many equal drives. |
| A passed connection | No record | A record would show what an engineer changed on the web page, but the report would say that the change didn't come through the gate. `state` is uncertain after a passed connection anyway. |
| A device that a cell lists twice | `watch` is refused | Two entries' writes have no common order, which would have needed a second rule. |
| The rate | An address rests 10 s. A cell logs 5 a second after a burst of 64. | A limit for the cell alone lets one noisy register starve the rest. |

A change that has to wait isn't queued. A later poll finds it again, and its record's earlier time covers the wait. A queued record could land after a later write, and `state` would then give the wrong value.

## The check

`crates/testing/sim/tests/watch.rs` gives the simulator's controllers real registers and a panel, under the usual faults. Each logged value must be a panel's, and be logged once. The first 1,000 seeds logged 2,716 changes and no false alarm.

| planted bug | seeds of 1,000 that fail |
| --- | --- |
| Open writes explain nothing | 941 |
| Records that aren't applied yet explain nothing | 857 |
| Writes in doubt explain nothing | 338 |
| The fold skips `observed` records | 25 |
| A poll counts whenever it left | 4 |
| A leader never waits for writes that it has missed | 0 |

The first five are in `planted/`. The simulator doesn't reach the sixth in that many seeds, so it has a unit test. Units, coils and passed connections also have only unit tests.

One seed of 60,000 failed. A write lay 1.2 s in a stall where `transit_max` was 100 ms, all three nodes lost power meanwhile, and it then overtook a later write. The new leader had never seen its record, and logged its value.
That stall is outside the promises, and the record's value was true. The only cure that we saw was a blind minute after each restart of any cell that has ever had a write in doubt, which would miss more than it saves. The check now excuses exactly that case.

## The cost

`qgate plant run --preset hall-flood --seconds 10` on 8 cores of a busy machine, with data in memory: 168 controllers, 166,000 writes and four times as many polls. Runs with and without `watch` alternated. The figures are sums over the three nodes.

| `watch` on every controller | user CPU, s | the same without | memory, MiB | the same without |
| --- | --- | --- | --- | --- |
| 20 addresses | 16.3, 13.6, 17.4 | 15.5, 14.7, 12.9 | 209 to 214 | 203 to 206 |
| 1,024 addresses, which a quarter of the writes and polls touch | 15.2, 16.5, 15.7 | 11.7, 13.8, 13.5 | 270 to 271 | 207 to 211 |

No run lost a write, and the ten cells whose logs we searched had no `observed` record. The kernel took another 15 to 22 s either way.
So the largest list costs about 2.8 s, or 9% of the nodes' CPU, and 120 bytes for each address on each node. The small one's cost is within the noise, though its mean is 1.4 s higher. A cell with any `watch` decodes each committed record once more.
With 32 units at each of 1,024 addresses, a controller would take about 0.8 MiB. That is computed, not measured.

A cell without `watch` tests for an empty list once for each poll and once for each batch of applied records. We didn't measure that against the program from before.

## One rule for three faults

Bugs 1142, 1122 and 1160 had one root: the leader knew values that the chain didn't. Now it knows none but from the chain, and logs all else, with `expected` equal to `seen` where it accuses nobody. The record's layout is unchanged.

| option | verdict |
| --- | --- |
| Add the unlogged neighbours to the next change's record. | It leaves bug 1160, and a wrong value until some neighbour changes. |
| A starting node reads the values from its outlines. | The record itself would have the old value. But a node with an empty disk has no outlines, so readers would need a rule for that anyway. |
| Keep the values in the chain's summary. | Every checkpoint would carry up to 1,024 values for each unit of each controller. |
| Log every value that the chain lacks, and let readers judge a first poll. | Chosen, and the only one that was built. |
| Readers trust the leader to log whole values. | It knows no tags, and can't help a value that is half watched. So readers join only what one poll showed. The leader's guess that a number spans four registers is gone. |

`watch_against_a_model` runs two units, a panel, outages and takeovers on real processes, and asks `state` at each change and at random times.

| program | values | certain | wrong |
| --- | --- | --- | --- |
| Before | 645 | 509 | about 220 |
| The new rule | 715 | 389 | 24 |
| And the fix of bug 1200 | 713 | 466 | 0 |

The first two runs also counted about 8 numbers that the check had misread from the report. Six more seeds had 2,829 certain values of 4,575, and no wrong one. The simulator's first 10,000 seeds log 28,408 changes, and no false alarm.
The model's units are separate. With a device that ignored the unit id, an early run had up to 36 outdated values among 615, and we took that device out of the case. Some can't be helped: a write to one unit that the other's overwrites before any poll leaves no trace, as without `watch`. The costs above are from before this change.

Two guesses were wrong. The rest of an address first began when its record was folded in, so a restart that folded old records again made them rest again. And a value whose record was still on its way first couldn't be judged, which cut runs for no reason.

What it costs:

- After a change in an outage, the old value is uncertain back to its last record, which may be months old. A record every hour would bound that, and wasn't built.
- A reader doesn't know the wiring, so a connection that was passed to any controller of the cell explains a first poll. The value is then right, but there is no alarm.
- Each mask write and vendor's function is followed by a record. Those have a pace of their own, so they can't crowd out alarms.

## What we got wrong

- An answer that confirms another value, as from a device that clamps, was first treated like a write in doubt. That explains the value that was sent, and the device holds a different one. A unit test found it.
- We sized a record by a poll of 125 registers, and forgot coils. When 1,024 of them changed at once, the leader appended a record that was too long to decode, and both peers dropped its link. A model found that by reading the code. A long run now takes several records.
- Every passed connection first blinded the watch, even a controller's own request for the time, after which `state` stays certain. Both now go by one function, `may_set_values`.
- We took the readers for finished. But `log --changes` and `feed --changes` would have hidden the write that undoes a panel's change, as a mere repeat of the write before. An `observed` record now ends all old values of its cell. That is coarse, and errs by showing a repeat.
