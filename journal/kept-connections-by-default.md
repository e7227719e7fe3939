# Why connections are not kept by default

## Problem
The release was to make a node's failure invisible to stock clients with default settings. [Kept connections](a-connection-outlives-its-node.md) were built, but off.
The rule was that no write may run late to save a connection, and that they stay off unless 500 mixed faults come out clean.

**They stay off.** No run of 500 was clean, the simulator still has [a late write](bugs/3127-held-write-runs-late-on-a-full-holder.md), and the stock clients' targets are missed.

## The runs of `qgate plant faults`
Each had four to six small plants side by side, on cores that builds shared, with a load of 40 to 170.

| code | faults | what broke |
| --- | --- | --- |
| Before this work | 443 | A node aborted (3120), and a write was logged twice ([3121](bugs/3121-lone-holder-and-heir-log-one-write.md)). A write ran 209 ms after its sending on a connection that was new, and one was slow on its way out. The machine starved one plant for 2.6 s. |
| With the first fixes | 336 | Nothing |
| With the new dating below | 168 | Outages in every plant. The machine had starved them outside the faults too, since `nice` counts only within an autogroup. We stopped it, and raised the autogroup from then on. |
| With 3002, 3123 and 3124 mended | 510 | Eight writes came 50 to 71 ms after their sending. No write ran twice or unlogged, and there was no outage. |
| The same, without slewed clocks | 504 | One write was logged twice ([3126](bugs/3126-notes-end-as-an-heir-begins.md)). None was blamed as late. |

No run followed the fix of 3126.

**Five of the eight late writes are the harness's.** Its shim slews a process's `CLOCK_MONOTONIC`, but not the kernel's, by which a filter dates a copy. A real slew moves both.
The three former holders were 25, 89 and 42 ms behind. By arithmetic that makes a copy look 19, 67 and 32 ms younger, less a quarter of the stall, and the log shows about 13, at least 55, and 30. The shim still has this flaw, so leave `clock-slew` and `slew-and-pause` out of a run with `keep`.
The other three left their node within 22 ms, and all reached their controllers at one moment 42 ms later. We take that for a stall of the machine.

The checker excuses a write that reaches a node late, so we also listed every write that took over 50 ms from its sending. In the last two runs, all the others met a cut of the stations, a flapping link or a stalled path.

With the default flipped, the 60 cases of `tools/faults` that have floating addresses passed, and so did the tests of the simulator, the cell, the shard and the plant file. We didn't run the black box or the `qgate` package's tests that way.
Running the nodes with the service's capabilities showed that [it had never kept a connection](bugs/3122-service-cannot-load-the-guard.md). Such a node warned once, and reset.

## A withheld acknowledgement
A saturated flood lost 2,482 and 3,321 of 82,919 writes with `keep`, against 318 and 34 with `reset`.

### A full loop gives way
A loop that has been behind for half a deadline makes its connections ordinary ones, until it has had time to spare for 10 s. By itself, that gave 250 to 1,279 lost writes in four runs, against 167 to 303.
But a flood that began under kept connections still lost 1,004 against 4, nearly all in the 300 ms after the loops had given way.

A stall of the machine also sets it off at a light load. That caused at least one of the two pauses below in which all connections broke.

### The doubt must end by itself
A write that may have waited in its station counted from the withheld acknowledgement, until a drain of probes had ended. A busy connection is never quiet and a busy loop seldom has all of it read, so one late turn cost every write for hundreds of milliseconds.

| option | verdict |
| --- | --- |
| End the doubt at a segment shorter than the least full one | Written, and dropped unmeasured. By our knowledge of Linux, a buffer takes only 17 pieces, so a short segment may have more behind it. |
| Withhold nothing while the loop turns | A filter has no timer, so it can't send what it has dropped. |
| Doubt only what arrives within a round trip and the wire's margin | Chosen. Late reads of ordinary connections already go by that rule, and the holder needs no drain. |

The same drain was the tail of a failover. In the hall's yardstick, with one run each, a kill then lost 99 writes and a pause 157. They had lost 167 and 249 with `keep`, and lose 155 and 234 with `reset`, and 119 and 235 on 0.6.0.
We couldn't measure the saturated flood again. The host took up to a third of the cores, and both settings lost thousands of writes.

## CPU
At half a hall's flood, `keep` sent 157,000 packets between the nodes in 4 s, against 92,000. Every turn with a reply had become a packet to both peers. The filters took about 1.5% of the time.

| least gap between notes | CPU seconds, three runs | more than `reset` |
| --- | --- | --- |
| `reset` | 19.3, 19.5, 19.1 | |
| None | 22.4, 22.4, 22.7 | 17% |
| 1 ms | 21.3, 21.6, 21.8 | 12% |
| 2 ms | 21.5, 21.1, 20.6 | 9% |

We chose 2 ms, which added about 1.3 ms to a poll's median. Those runs had the gap from two busy connections on. It now begins at eight, so that a download beside one screen doesn't wait. Three runs of that took 4% more on average, but the host stole too much for this to say much.
Notes for only one peer would halve the packets, but the leader would have to give that peer the address.

## Stock clients
`stations.py` ran 100 rounds of each fault, with the service's capabilities, on the crowded cores. The lost node always led. No write ran late or twice, and no answer was false.

| rounds with | pause | kill | unplug | reboot |
| --- | --- | --- | --- | --- |
| the stock clients' connections broken | 2 | 1, of one client | 0 | 0 |
| an error of a polling client, lwIP included | 2 | 0 | 0 | 0 |
| an error of libmodbus, writing | 17 | 28 | 45 | 63 |
| pymodbus's blocking writer out for 12 s | 2 | 1 | 2 | 4 |
| an error of frames in two pieces, with Nagle's rule | 35 | 33 | 90 | 90 |
| a pipeline without timestamps reset | 100 | 100 | 100 | 100 |

The target for libmodbus was under 5% of pauses and kills, which quiet cores had met before. A kept poll waited 253 ms at most. pymodbus's 12 s are a write in doubt, whose retries are held back.

With `reset`, six pauses and six unplugs broke every connection. pymodbus was out for 12 s, and libmodbus and mbpoll for good.
A pipeline that connects again at once was out for 75 to 86 ms with `reset`. With `keep` its median was 41 to 50 ms and its worst 99, so both just feed a watchdog of 100 ms. A client with one request open waits 230 ms after an unplug with `keep`, and 84 with `reset`.

With 3% of the packets lost, 24 rounds broke one connection beside that pipeline's. No write ran twice and no answer was false, but many ran late, as TCP's repeats do with either setting.

## A hall
One run each, while the host took up to 1.6 cores. Each figure is the writes that were lost or late.

| fault | `keep` | 0.6.0 |
| --- | --- | --- |
| A kill | 285 | 448 |
| A pause of 300 ms | 259 | 614 |
| A power cut | 315 | 361 |
| A cut from the controllers | 303 | 466 |
| A node loses 30 ms of every 100 | 2,329 | 2,639 |
| A ring's cut of 200 ms | 2,125 | 2,983 |
| One of 50 ms | 608 | 456 |
| A rolling restart | 318 | 188 |

In the first two rows and the fourth, stations lacked a connection, so we infer that the loops had given way. The last two rows are worse than 0.6.0, and we didn't trace them.

## A search for a former holder's writes
Such a write is only a note, since its heir may have run it. A dropped record would tell auditors and interlocks that it never ran.
The leader now looks for the heir's record among its last 1,024. Without one, the note has the topic `taken_over` and the write's own time, and a search for that time's writes says so.

## What the default still needs
- Bug 3127, a shim that copies can pass, and then a clean run.
- A rule for giving way that a stall at a light load doesn't set off.
- Exception 11 for the retries of a write in doubt.
- Failures among up to 8,000 seeds that we traced only in part or not at all. Twice a lone fault ended in a reset (3130996 and 3133118), once the nodes never came to rest (3141048), and once a loop spun on the engine's timer (3142768).
- Earlier runs had two more kinds. A logged wait was up to 2 ms too long, and an heir [held back a retry](bugs/3125-heir-holds-back-a-dropped-writes-retry.md).
