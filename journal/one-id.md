# Replies under one id

What follows a missing reply was replaced in 0.7.0 by [spent ids](receipts-and-spent-ids.md).

## Problem
A station that sends a second request under one id has either given up the first, or goes by the order of the replies. The first kind must not get the old reply, and the second must not go without it.
Release 0.4.0 guessed which it was, and kept the connection. The fixes of bugs 460, 463 and 475 each added a case to that guess, and bugs 408, 463 and 479 stayed open. One of the cases made [a retry run twice](bugs/482-pipelined-retry-gets-no-answer.md).
Five places decided whether a station has ids, each by another rule.

## The rule
When a reply is missing, only sending no later one and closing is right for both kinds. `session/src/ring.rs` keeps one entry for each request with all its tries, and has the three rules of [the manual](../docs/internals/repeats.md).
`session/src/ids.rs` gives each request one `IdStyle`. The limit on late replies, the reset after a cut and the resends all go by that.

A reply is framed only as it leaves. Before, it was framed when its request ended, and could be taken back only if it was alone in the buffer.

## Options
The first three were weighed with a prototype on release 0.4.0, and the rest by reasoning.

| option | verdict |
| --- | --- |
| Close after every silence on a connection without ids | No. A scan would connect again for each dead unit, and no station with one id would see a drop as a timeout. |
| Forbid two open requests under one id | No. The first write of each batch would run and go unconfirmed. |
| Count the 100 ms from the last reply | No. It closed a healthy slow pipeline. A reply now makes room for one request, however late that comes. |
| Treat a refusal at admission as silence, as the prototype did | No. With `on_drop = "exception"` it is a reply, keeps its place, and costs no connection. |
| Stop reading at a break, as the prototype did | No. The writes behind it were neither logged nor counted. |
| Hold a retry back while its first try is open | Not here. If the first is dropped the retry must run, and only the leader knows that in time. |
| Let any try's answer do for a station with one id | No. Its second frame may be a new command, which would be confirmed without having run. |

## What is left
- A station that sends on a timer, goes by order, and has never had two requests open takes the next confirmation for a dropped write's. Its bytes and times are those of a station that timed out. Any server that ignores a request does the same to it.
- Likewise, a first pipeline of two equal frames that a pause has held up looks like a retry, and gets one reply.
- A counter that comes round to its connection's first id lacks an id for that one request. A client that starts afresh on each connection sends new commands under just that id.

## Evidence
`session/tests/session/pairing.rs` has five kinds of station talk to a session whose requests end in any order and any way, with pauses. Six changes to the ring each made it fail:
no wait for the replies ahead, no look at the socket before a send, no break at a gap, no break at a timeout, no retries, and a refusal while another try may have run.

These ran once each on real nodes, with default settings and one id, except that the cut had a deadline of a second.

| station | release 0.4.0 | this rule |
| --- | --- | --- |
| Two writes open, the second dropped, and a third | The third confirms the second. | A close, and the third doesn't run |
| Poll, poll and write in one segment | Answered as poll, write and poll | In order |
| Two polls kept open, at three speeds | 36 of 36 right | 36 of 36 right |
| A scan with a dead unit and a timeout of 1.5 s | 12 of 12 answers | 12 of 12 answers |
| The same with 0.5 s, which is under `timeout_ms` | 10 of 12 | 8 of 12, and two closes |
| A cut of 0.6 s under a connection's first answer | Confirmed | Reset, and the retry gets silence. It ran once. |
| Writes on a timer, of which one is dropped | The next confirms it. | The same |

Twelve stations of four kinds then wrote for 50 s, while one or two nodes were paused for up to 1.3 s, about 27 times. Each tried a write three times. That was one run with silence for drops and one with exceptions, on a busy machine.

| | release 0.4.0 | this rule |
| --- | --- | --- |
| Confirmations taken for another write's | 21 and 334 | 0 and 0 |
| Writes that were taken for refused, and ran | 31 | 0 |
| Commands that ran twice | 0 and 3 | 0 and 0 |
| Writes confirmed to the pipelines under one id | 5,291 and 11,651 | 13,451 and 13,438 |

We had expected the closes to cost those pipelines answers. They gain, since a close comes sooner than a timeout.
A first attempt put all stations on one host, where they shared their ids. Commands of stations without ids then ran twice: 3 on release 0.4.0 with silence, and 3 and 17 here. That fits bug 91, in which other bytes under an id end a resend's protection.

## What we got wrong
- The sort of waiting replies allocated for pipelines of over 20. `a_flood_allocates_nothing_and_seldom_asks_the_kernel` found that.
- The case of bug 320 failed once, and looked like a fault of the new rule. Under load it failed 6 of 40 runs, and 4 of 40 on release 0.4.0. The node had confirmed the write within 11 ms, before its pause took hold.
