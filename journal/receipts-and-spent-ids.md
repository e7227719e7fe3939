# One formula for receipts, and spent ids

## Problem
After three rounds of fixes, 0.6.0 still listed eleven ways in which a resend ran twice or a station took another request's reply. A model staged them with a gate and with a plain cable, and found two causes.

A receipt went by the gate's *own* delay, with an excuse for the device's time, and by a different rule at `run_once` addresses. Each excuse could be wrong by a few milliseconds (1312), or blind to a cut (403, 1810). And after a missing reply, the gate guessed from the time to the next frame whether a station had timed out or sends on a timer (1313).

## The rules
**An answer earns a receipt only if TCP acknowledges it within `station_timeout_ms` of the write's proved earliest sending.** That holds at every address, whoever took the time. The session alone judges it, so a write's four deadlines in the cell became two.

**An id that isn't a request's own is spent once that request lacks a timely reply.** The next frame under it closes the connection. [repeats.md](../docs/internals/repeats.md) has the details.

## Options
| question | options | choice |
| --- | --- | --- |
| A device's timeout | The prototype gave no receipt, so an RTU station could not resend a lost frame for 10 s. 0.6.0 timed questions to the device's TCP, which missed brief stalls (1303). | The unit must have answered a later request on the same unbroken connection. The leader gives that receipt, and a resend waits for it within its deadline. Exception 11 is the gateway's word for the same. |
| Dating an acknowledgement | `run_once` read the socket before each answer and probed after it. For every write of a flood, that is two more system calls and a packet. | The sweep's reading does. The session asks sooner only when under 300 ms of the timeout are left. |
| An equal frame under a spent id | It could run, with the close put off until a frame differs. Confirmations would then never outnumber runs, and programs that don't reconnect would go on. | Rejected by reasoning. A screen that polls one block would lose a poll at night, and the first Stop of the morning for it. |
| A poll that the device ignores | It could spend its id like any other. | It doesn't, since a dead unit would close the connection in every cycle. A station on a timer is then shifted as over a cable. |
| An RTU resend while the write is open | The prototype closed the connection. | It stays. Only the newest request is answered, so nothing can be mistaken. |
| The bound of 32,768 | Dropping the writes of only the largest host leaves room for 32,768 of each. Dropping everyone's lets one station stop its cell. | At the bound, each host that holds at least an equal share is dropped. |
| A datagram's earliest sending | The request before it dated it, but a cut can keep that one too (1804). "Let an unanswered request date nothing" fails, because the gate does answer it, 20 ms before the next comes. | A station sends after a reply or after its timeout. So each datagram moves the bound on by one timeout at most, and none is older than 3 s. |

## What remains, and one attempt at it
A connection's first request may be that of a station with ids, which a slow device must serve with no setting. If its id is fixed after all, it can take that late answer for its next request's.

- Sending the answer and then a reset stops that, since the station's next `send` fails. But every request of a counting station would then be a first one.
- Sending it and spending the id is worse than a cable, since the stale answer then confirms a write that didn't run.
- We built the third way. **Where the plant states a timeout, the limit applies to first requests too.**

A reply that the station's own link keeps is assumed too. If the next frame under that id comes while TCP still lacks that reply's acknowledgement, the node could see it and close. That takes a system call before each such frame, and we didn't build it.

Only the unstated case and the rule for resets still need to know whose time a delay was.

## What it costs
The machine was overloaded, and both versions ran in the same minutes.

| an RTU station that tries four times, on a line that loses a tenth of its frames | 0.6.0 | now |
| --- | --- | --- |
| The unit takes 30 ms, and the station waits 0.5 s: commands that ran once, of 60 | 58 | 58 |
| It waits 1 s: of 190 | 188 | 188 |
| It waits 1.5 s: of 190 | 189 | 188 |
| The unit takes 450 ms, and nothing is stated | It is served. | **No answer leaves,** though its writes run. `status` names the line. |
| The same with `station_timeout_ms = 1500`: commands that ran once, of 30 | 30 | 30 |

A station that repeats one frame at a device slower than about 300 ms needs the same line. So does a UDP station that repeats a `run_once` command without polling steadily.

A testing model measured these costs too, and `status` names a cure for each.

| station | 0.6.0 | now |
| --- | --- | --- |
| It writes to three units in turn under a fixed id, one is dead, and it connects again only after a close: of 12 writes to the others | 12 | 7 |
| It repeats a frame at once under a fixed id, with `station_timeout_ms = 1000` and a device of 700 ms: of 24 | 24 | 18 |
| A UDP station sends a `run_once` dose as its third datagram, and repeats it: of 4 | 4 | 1 |

### Thirty programs that send one frame
The prototype ran 476 of their 900 commands, and 0.6.0 ran 638. The programs have a fixed id and never reconnect, so the first command that one loses now costs it the rest.

| commands that ran, of 150 in each round | 0.6.0 | now |
| --- | --- | --- |
| At a plain address | 150, 150, 150 | 150, 150, 150 |
| At a `run_once` address | 119, 128, 119 | 36, 67, 67 |
| There, if they connect again after a timeout | 120, 124, 125 | 120, 120, 118 |

Those first losses are `run_once` at work, in both versions. Thirty equal doses that are open together look like one dose and its hasty resends. At a plain address they take turns of 6.3 ms, and lose a command only if thirty turns miss the deadline.
The closes are needed. A program that has timed out on a dose and sends its next looks like a station on a timer, which takes the next confirmation for the missing one. That station then resends a dose that has its receipt, and it runs twice. `status` says to take turns, and to connect again.
`send_and_close` runs 1 of 10 at a `run_once` address in both versions too, since a program that never reads looks like one that has lost its answer.

## Wrong guesses
- We dropped the rule that a reset counts only if the gate had added under 100 ms, as the formula seemed to cover it. A script then ran a command twice: a cut of the node's cable lost the station's close, and the answer drew a reset. We then counted no reset after a fault of its node, which reopened bug 474 in a planned stop. The old rule is back.
- The prototype forgot a refusal after 16 requests, like an answer. A resend behind 20 polls then ran after its station had read exception 10. It is now kept for 256, like an unanswered request.
- A stated timeout let a write pass its station's slow poll under the same id, which cost both their answers. 0.6.0 had it wait, and its test still passed by its seed. It waits again, and the test now stalls the controller for a fixed time.
- Seed 3591 of `--repeats` was the checker's fault. The reply before that dose's had been repeated, so the rule of bug 1806 rightly gave no receipt.

## The simulator's excuses
These are 4,000 seeds of `--repeats`, before on the prototype. A quarter of the later seeds have `unprobed_hosts`, and none of the earlier had.

| what the checkers excused or counted | before | after |
| --- | --- | --- |
| A station on a timer took another's reply | 1 | The excuse is gone. |
| A new command got the answer of an open one with its id and bytes | 0 | Gone |
| A `run_once` command ran twice after a cut had held its first try up | 0 | Gone |
| A late receipt after the device's work, a write held back as it seemed kept, and a request that a leaving node discarded | Not counted | Gone |
| An id was reused while the station's own link kept a reply or a request | 1 | 4 |
| At `run_once`, a station left before its timeout, and its close crossed the answer | 3 | 1 |
| A poll was lost with a connection that had closed for its id | 984 | 1,081 |
| A poll met a node that was leaving its cell | Hidden | 151 |
| A poll came before its cell had begun | | 88 |
| A poll's answer was too late for a station without ids | | 0, and 1 in as many ordinary seeds |
| A command ran again under a new id, and under the same | 474 and 486 | 357 and 492 |
| A new command was held back, and never ran | 20,221 | 22,344 |

`TrueReceipts` now demands that a controller with `timed_out` gave no answer at all. It allowed one that was late.
`OnlyRepeatsHeldBack` demands a receipt for an answer within three fifths of the stated timeout less 20 ms, which is the former 280 ms by default, and none for an undated dose or one after a stale reply.

Fresh seeds found two faults of the simulator. It lost what a replaced node had kept if that node still ran (`--lossy 5002987`). And its checker didn't know that a retry keeps its first try's kind of id (`--repeats 6002403`).
