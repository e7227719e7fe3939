# A line without ids never guesses

## Problem
Five open bugs had one cause. The line didn't know what kind of device it had, and guessed: whether an answer follows exception 5 (1309, 1625), whether an adapter echoes (1500), whether a silent unit owes nothing (19), and whether a timeout was the device's own (1303). Each had had several fixes, with a new threshold every time, and testing models found a way past each. So each fact is now proved, declared or refused.

## Exception 5
A later answer passes every probe, so only the plant can know. Undeclared, the function is refused until the answer comes. That deleted the asking twice, the shadows and the 30 s.

| option | verdict |
| --- | --- |
| Shut the whole unit | Needless. A reply names its function. |
| Refuse only like requests | The later answer may be an exception, which has no size or address. |
| Refuse only that unit | Right for RTU. A Modbus TCP device that spoils ids may spoil unit ids too, so there it goes for all units. |
| With `"answer"`, keep the request open | The station would miss the exception, which a cable delivers. It gets both, and only the line waits. |
| Let the chain hold "open" or "closed" | A deposed leader's "closed" can land after its successor's "open". Counts commute, so the summary counts. |

An exception that comes late may be any of several requests', so nobody knows how many answers follow, and only the setting ends that refusal.

The probe is a read too. If its function is refused, the line reads the same address in another table. We found by accident what that costs: a random test gave one address the code 5, and its mock ignored the other tables, so writes waited for a read for ever. That stands, but the diagnosis had been hidden while the line was down, and no longer is.

## The echo
`echoes` has no default. A file without it must still load, since revisions of earlier releases lack it. Nor can `init --check` refuse it: 0.6.0 rejects the key, and the upgrade's check demands the files that the nodes run. So `init` and `apply` refuse it, the check warns, and the node shuts that controller alone.

## Debts
We first let no silence end any debt. Then 11 of the line's tests failed, and three of those had no fault but a change of leader. A sensor with one register lost its first reply to the takeover's caution, that request became a debt, and the sensor was dark for good. A unit that only takes writes never had one confirmed again.

Two things mended that.

- **The chain is evidence about writes.** It has every one, so a confirmation can only be mistaken if the chain shows an unanswered write to that unit. The summary now keeps those, which replaced the list that each node kept in memory and lost in a restart. The plan was to make every first write wait for two probes. That takes about 130 ms, so with the default deadline each failover would have cost every unit that nobody polls a command.
  We guessed that the two probes covered all that the list had. A test of the simulator showed a write that outlasted `transit_max_ms` and came in after them, so the next confirmation now waits for a probe too.
- **Silence still ends a doubt that rests only on the takeover,** which is an assumption anyway. It never ends the debt of a station's request that had no reply.

With only that distinction, seed 1578 gave a wrong answer. So a unit that has been seen late, or has ever answered a probe of another size, also needs proof.

Silence had been hiding two endless loops. A trial of a used connection failed on a slow path and passed for an ignored probe (4 of 8,000 seeds). And a late reply passed for a probe's answer, after which a unit that refuses probes was sent that probe for ever (1 of 30,000).

A unit that can prove nothing first cost its neighbour 399 of 400 writes, since each poll stopped the line for two timeouts. Backing off at once starved units that were only slow. It now backs off once another unit has answered or a write has expired, and the neighbour keeps over 370.

With `answers_reads = false`, one silence would do under the assumption. We kept three, since two late replies in a row then still confirm nothing.

### What remains of bug 19
A stalled unit's replies to the old leader can mimic the new one's probes. We tried more caution on 30,000 seeds with stalls in a row and six leaders each.

| variant | wrong answers |
| --- | --- |
| As shipped | 3 |
| Eight silences in place of three | 3 |
| No silence ends a known request's debt | 3 |
| Four silences before a refusing unit's replies are struck off | 2 |
| A second probe, of another function, for units that refuse probes | 9 |
| That with eight silences | 3 |

Two of those three seeds are among the first 20,000, where 0.6.0 had one. Its mock answered no other table, so the runs aren't quite comparable.

Caution only moves the match elsewhere, since the old leader sends the same probes in the same order. Proof would take a flushed record before every read.

## A timeout
The old proof was two keepalives and a limit on their lag, so a brief stall before a slow answer passed. The unit's answer to a later request needs no threshold. A line without ids used to end its connection at each timeout, and now keeps it while a write awaits that proof.

Keeping the write open until the proof would have been a smaller change. But a dead unit's write would take two timeouts, and a unit that returns later could never free the resend. So the proof is reported by itself.

A device that can't be probed keeps one keepalive, which is sent `timeout_ms` after the write's arrival. Its assumption makes that a proof.

## What it costs
Each row is a minute of real processes on a loaded machine, with both versions at once. A screen polls four units, and a station writes twice a second and tries each command three times. The deadline is 250 ms.

| line | polls answered, 0.6.0 and now | commands confirmed | commands given up |
| --- | --- | --- | --- |
| mbusd | 416, 416 | 60, 60 | 0, 0 |
| mbusd with a dead unit, three runs | 95, 77; 90, 78; 82, 78 | 44, 44; 39, 39; 45, 40 | 2, 2; 3, 3; 2, 3 |
| RTU at 9,600 baud, losing 15% of writes and 1% of polls | 390, 483 | 58, 65 | 1, 1 |
| The same with ids | 441, 421 | 57, 61 | 1, 2 |
| The same, write-only | | 11, 11 | 11, 11 |
| RTU with a dead unit | 127, 128 | 96, 96 | 0, 0 |
| The same with ids | 128, 132 | 96, 93 | 0, 0 |
| RTU with a sensor of one register, and a planned stop | 299, 247 | 69, 80 | 4, 2 |

No answer was wrong, and no command ran twice. The commands are those of a live unit.

A second model could not reproduce the two drops. With one workload for both versions, mbusd with a dead unit answered 623 polls in nine runs under 0.6.0 and 619 now. A sensor was dark for 26 s after a planned stop under both, since its ignored probes count as failures and the line backs off.

- A unit that ignores probes loses its answers after one lost frame until it is declared, unless it is [only asked one read](bugs/2322-one-lost-frame-darkens-a-sensor.md).
- With ids, the first write to a unit that has just died costs the line a second timeout.
- With `reuse_connections = false`, a lost write's resend is held back, where 0.6.0 ran it.
