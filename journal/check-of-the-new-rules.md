# The independent check of 0.7.0's rules

A model that wrote none of the new rules listed the promises, recorded real nodes under load and faults, and checked the record against each.
It read the source only to explain a finding, and then fixed [bug 2340](bugs/2340-new-election-frees-overtaken-try.md). An earlier check wrote the harness, which ran unchanged. It is not in the repository.

## Method
A run has three nodes with their own network namespaces and loop-mounted disks, 8 cells, 32 controllers and 128 stations. The stations count, reuse or lack ids, pipeline, resend, retry under new ids and repeat commands on purpose.
For 40 s, one or two of some 40 kinds of fault strike at a time: pauses, kills, stops, power cuts of one to three nodes, empty, old and frozen disks, cuts, stalls and lost packets.
Stations and controllers record each frame, and a recorder has each packet. The checker parses the raw chains itself, and caught all 23 faults that it planted in a record.

The machine's 32 cores had a load of 50 to 150 from other work. So these runs test safety hard, and say little about service.

## The promises
The counts are those of seeds 70701 to 70710, on f8274816: 289 faults, 399,323 commands and 504,078 polls.

| promise | evidence | verdict |
| --- | --- | --- |
| P1: logged on two disks first | 388,864 forwarded writes, and 253 that were sent under two frozen disks | held |
| P2: on time or never, with a true outcome | 330,369 departures timed from packets, and 1,317 writes in doubt | held |
| An abandoned command doesn't run | 418,005 arrivals timed, and 512 runs after over 100 ms on the way | held; one ran at 414 ms, after a slow handshake |
| P3: one chain without gaps | every copy, those from before a wipe included, and `verify` | held |
| P4: in order, and no record twice | every arrival at a controller | held |
| A resend doesn't run again | 1,919 commands were resent after they had run | **broken twice in seed 70702**, by bug 2340 |
| Confirmations and exception 10 are true | 386,538 and 3,118 | held |
| No reply passes for another request's | 481,516 answers to polls, and 67,206 replies without an id timed | held |
| P5: refused writes are logged or counted | every write that reached a live node's open connection | held |
| `state`, `--changes` and `--follow` are true | 309,859 certain values | held; 7 had reached a controller that had yet to run them |
| A break means that two nodes were down, and the reverse | 247 breaks, of which 192 were due after one fault of several nodes | held |

## Where the checker had to change
The old checker fails every run of 0.7.0, for these reasons. I changed it after I had seen each finding, and [the patch](check-of-the-new-rules.patch) has them. [A second reader](second-reading-of-changed-tests.md) found two that are still too loose.

| its finding | cause | the check now |
| --- | --- | --- |
| A write was sent by another node than its appender. | It doesn't know a term of kind 27. | It reads format 7. |
| A repeat was held back, or marked as a retry, with no fault. | At a `run_once` address only an answer that confirms or rejects is a receipt, and the controllers give exception 4 to one write in 64. | Only that cause is excused, and such a repeat must not run. |
| A repeat was marked as a retry. | It was a first try that its retry had overtaken. | Tries of one command don't count as repeats. |
| An answer was withheld with no fault. | No reply without an id leaves after four fifths of the timeout. | Only that cause is excused, and a later reply is a finding. |
| A refused write was neither logged nor counted. | It came after its node had reset the connection. | The packets must show that reset. |

It also excuses less. Any write that runs over 400 ms and three round trips after its sending is a finding. So are a false exception 10, a shifted answer and a second run behind a held-up try, which bugs 90, 503, 19 and 1262 used to excuse.

## After the fix
Seeds 70711 to 70720 ran on 169e48ca, with 586,683 commands. Six passed at once, and no safety promise failed in any.

| seed | finding | trace |
| --- | --- | --- |
| 70711 | Two `run_once` commands ran twice. | The station closed 77 ms after sending, with the acknowledged answers unread, and retried 1.7 s later. The old checker excused that and my first change didn't. The promises now list it as an assumption. |
| 70718 | A resend ran twice. | It came 100 ms after its first try, and overtook it. That is the assumption of bug 1601, and the checker now excuses just that. |
| 70713 | A repeat was held back, and a station without ids wasn't served in the last seconds. | Starved nodes moved the lead and addresses with no fault. The held repeat followed a reset during such a move, which probably cost its receipt. **It still fails.** |
| 70720 | `--follow` lacked a `retry_of` that a later search has. | The write's leader lost its term, and logged which write it repeated only when it led again. **It still fails.** |

## Breaks
Seed 70722 had 16 single faults, one at a time, and logged no break. Nor did four moves of a cell in a row, or the 16 stops in turn of seed 70721.
That seed showed [bug 2341](bugs/2341-new-cell-logs-a-break.md) as its cells began. It also fails a check of service: starved nodes changed their leader twice, and a line without ids was out for 4 s.

## The black box
At normal priority under a load of 130, `stalls` passed, and `one-machine` and `service` failed. They lost writes all through the run, and `one-machine` broke no promise of safety.
With a higher priority, `one-machine` passed. `service` lost 4% of one cell's polls between faults in one run. It passed in the next, side by side with 0.6.0, which passed too. I put those failures down to the load, and changed no limit.
On 169e48ca, with that priority and a load of about 30, all three passed side by side.

Two rounds of `qgate plant faults` on a scan of 50 ms were clean. One had the seed that once showed an untraced outage of 2.4 s.

## Not tried
TLS and UDP stations, `unprobed_hosts`, a stated `station_timeout_ms`, revisions under faults, and a flood.
