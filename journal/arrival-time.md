# When a write arrived

## Problem
The deadline runs from arrival, and a paused node reads its sockets long after that. Too late a date
breaks P2. Too early a date drops writes that could have gone.

## Options
| source | why not alone |
| --- | --- |
| The time of the `read` | Wrong by the whole pause. |
| When `epoll` last had nothing for the socket | Safe and free. But the only moment that is certain is the start of the previous call, so an idle loop is out by up to two beats (10 ms), and after a pause everything looks as old as the pause. |
| `SO_TIMESTAMPNS` | TCP merges segments and keeps the newest stamp, a FIN's included. It is on the wall clock. |

The choice is the `epoll` bound while it is within 1 ms, which in a flood is nearly always, and
otherwise the stamp, for the last byte only. A one-byte peek rules out a merged FIN. The stamp is
converted with the clock offsets from both before and after, and the earlier result wins, so a clock
step can't make it late. A request arrives with its last byte: the first byte's time can't be known
once segments merge, and a client that sends header and body apart would spend its deadline on Nagle's
algorithm.

## Built, measured, removed: dating a backlog run by run
With 50 requests sent 6 ms apart to a socket that nobody read, reading them one by one gave the stamps
0, 6, 12, 18, 25, 31, then 138 for the next 17, and so on: the kernel merges runs of at most 17. Each
run's stamp bounds the next run from below. Commit 00b6b6b peeks along a stale backlog to use that, so
that a 50 ms stall costs a pipelining station only its oldest writes.

It was right about the kernel's receipt, and still made writes late.

## What failed: writes held in the station
Under overload (14 cells, 75,000 pipelined writes a second, one loop a node on 8 shared cores, the fence
on), 3 runs of 5 had writes reach controllers over 50 ms after the station's `send`: 67, 1 and 5 of them.

The first guess was the checker, whose controllers also stamp merged segments. A packet capture said
no: the writes really left late, and the node had dated them 18-26 ms after their `send`. A capture of
the station's side showed why (times in ms from the `send`, `>` towards the node):

    >-14.4  >-14.3  >-13.6      <19.9 ACK   >20.0 371 bytes, with the late write

The node was behind, its kernel delayed the acknowledgement for 40 ms, and the station's congestion
window (BBR, a dozen segments) was full. The writes sat in the station's kernel, and arrived looking
new. By the letter that is before arrival. But the node caused it, and the station can't tell.

It took three steps:

| step | late writes, up to 63 ms, in runs at 75,000-96,000 writes a second |
| --- | --- |
| For stations that pipeline, acknowledge within 3 ms, and backdate what follows a late acknowledgement | still in 3 runs of 10: the kernel's own timer frees held writes while the node isn't looking |
| Remove the run-by-run dating, and discount the last stamp of a backlog (9d8e2d8) | none in 4 runs; but with one hot cell, 2 to 10 in 3 runs of 4: a tail loss probe had carried held bytes, and its stamp dated the hold |
| Date a hold from the discounted stamp too (785d628) | none in 13 runs; the step before, run in turn with three of them, had 17 in one |

Stopping nodes for 10-60 ms at random under a load that they could carry reproduced nothing, even
before the first step. Only overload did.

The price is that a stall longer than the deadline costs a pipelining station all that it sent
meanwhile. What remains out of reach is a request that the network lost and TCP sent again.

The first and third steps were later removed. They took a timer for each pipelining connection and guessed at the
inside of the station. The discount on the last stamp of a backlog remains.

## Slews and steps
The first conversion took the earlier of two results, one counted forward and one back. That survives one step, but
deadlines now run on `CLOCK_MONOTONIC_RAW`, and a wall clock that is slewed fast and then slow makes both results late.
The node now counts back only, and stretches the stamp's age by a third, which covers the slowest slew that Linux allows.
A step shows exactly in the offset between the wall clock and `CLOCK_MONOTONIC`, since those two are slewed alike. No
stamp is used across one. A request that waited 3 ms in its socket loses 1 ms of its deadline.

## A shortcut that broke the deadline
To save the peek, the rebuilt loop trusted a stamp that was older than its last call of `epoll`, if that call had reported no FIN. But a connection that is accepted after a pause
wasn't in that call. A station connected to a paused node, wrote, and closed 200 ms later, and its write was forwarded with the FIN's time, 220 ms old. The independent check
saw that twice in one run, and had missed it before. We removed the shortcut (c01cbd0) and did not give it an exception, so every dated read peeks again.
A later review of that commit found no gap. The peek follows the read, so it sees any FIN that was merged into what was read, and a reset counts as one.

## The time in the record
Three writes sent to a paused node 2 s apart were all logged with the last one's time, so a search missed two. We hoped
to read them one by one and get a stamp for each. With three segments 0.5 s apart, all three reads gave 1.004 s: the kernel
had merged them and kept one stamp. Only an eBPF program on each packet could have the others, and not every node may load one.
So the record states what is known: `time` is the latest that the write can have arrived, and `early_ms` how much earlier it
may have. A search matches the whole span.

A turn's own time is no such upper bound, since the node can be paused between the clock and the socket. We once used it as one ([bug 1021](bugs/1021-drops-dated-at-a-pause.md)).

## A first write that was dated 200 ms late
In one black-box run, a station connected and sent two frames within 0.1 ms. It sent two more 200.7 ms later. The node read all four 0.3 ms after that, and forwarded both writes.
Of the run's 110,000 writes, no other that was forwarded was dated over 20 ms after its send.

| explanation | verdict |
| --- | --- |
| A dropped SYN | No. The socket was non-blocking and took both frames, so the station's handshake was complete |
| A wait in the accept backlog | No. A later connection to the same port was served 9 ms after this one's send, and the backlog is in order. A test now shows that such a wait is counted |
| A wait in the node's queue of reads | No. The record would have `early_ms`, and has none. The first frame was malformed, and its warning is also 200 ms late, so no earlier read had it |
| The fence | No. It passes every packet without its mark, and a station's has none |
| TCP's retransmission timer | No. In a trial on that kernel, it delivered after 204 to 216 ms |
| The station's TCP held both frames, and its next send pushed them out | It fits. When the interface refused both segments, the next send delivered them in 8 trials of 8. When they were lost on receipt, a tail loss probe mostly repaired that in 7 ms, but in 2 trials of 16 it didn't |
| `epoll` reported neither segment | It would leave the same record. But the node reads each new connection once without an event, and clears its readiness only on a read that empties it, so the kernel would have had to lose the event |

A small program that accepts and reads as the node does, with random delays on both sides, had no such wait in 1.7 million connections.
We found no way for the node's code to date a first write late, and conclude that the station's TCP had it. The record has no TCP counters, so that is an inference, and what stopped the two segments is unknown.
