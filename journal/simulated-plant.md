# The simulated plant and its checker

## The problem

The promises are about what controllers receive, and when. A node's own counters can't show that it
forwarded something late or lied in its log, so the evidence has to come from outside the nodes. It
has to cover tens of millions of writes, on one machine or on hundreds.

## Decisions

**The checker knows the nodes only by their command line.** It reads `qgate log`, recomputes each
link with its own SHA-256 call, and shares only the Modbus framing with the product. That costs
time, since every record is printed as hex and parsed again, three times. In return a bug in the
record codec can't hide itself, and the same load runs against HAProxy or an older build.

**A write is its own receipt.** Its first four registers are an id, and all other bytes follow from
the id. So a station's record is 32 bytes and a controller's 24, neither stores the content, and a
changed byte anywhere still shows. The id's tag is drawn for each cell and run, so a write that
reaches the wrong cell is a stray, and a log may hold earlier runs.

**Lateness is judged from the end of `send`, and latency from the schedule.** The gate forwards up to
45 ms, so a station that lost its core for 5 ms between reading the clock and sending would make a
correct gate look late. The time after the call is one at which the write had surely left. The
headline percentile counts from the schedule instead, so a slow generator can only make it worse.

**Arrival is the kernel's timestamp, and so is the start of service.** A controller's thread that
runs late neither reorders two connections nor slows the device. The cost is that all records are on
the wall clock, which must not be stepped on a machine with stations.

**Each cell is checked where its stations ran.** A plant's flood leaves 56 bytes a write, about
500 MB a minute. Only digests of the logs cross the network, and only histograms leave the hosts.

**A cut between a station and its node is excused only on request.** TCP delivers those writes when
the cut heals, and the deadline rightly starts then. Excusing every write that TCP had retransmitted
was considered and not built: a paused node delays its acknowledgements too, and that is the very
case that P2 is about. Stations note how long a write stayed unacknowledged, and `--stations-cut`
excuses only those that did for more than a deadline.

## What the simulator costs

On 8 cores of a 32-core virtual machine, release build, single runs of 4 s, Zipf 0.3:

| load | simulators | lateness p50 / p99.9 | scheduled send to controller, p50 / p99.9 |
| --- | --- | --- | --- |
| A hall's flood, no gate | 3.3 cores | 0.04 / 1.6 ms | 0.04 / 1.6 ms |
| A hall's flood, HAProxy 2.6 with one thread a node (2.7 cores) | 3.3 cores | 0.04 / 2.7 ms | 0.17 / 4.4 ms |
| 400,000 writes a second over 380 cells, no gate, 4 + 4 threads | 8.0 cores | 4.2 / 112 ms | 5.6 / 112 ms |

So a saturated thread handles about 100,000 requests a second, and the default is one for each
45,000. The profile is flat kernel time: the stations' own loop is under 1%, and wake-ups and task
switches are 30%. Batching doesn't help a plant-wide load, because even 1,500,000 writes a second
are only 330 on each of its 4,560 connections.

## What it found first

The first hall's flood through real nodes lost 20% of its writes with no leader change, and the
losses fell on the cells with the busiest controllers. With `--pipeline 8` the same load lost none.
A controller that takes one request at a time got one request for each turn of the node's event
loop, and a saturated turn took longer than the 0.6 ms between that controller's requests.

## What 305 machines showed about the report

**Where a late write's time went.** There the network stalled for tens of milliseconds on both sides
of the gate. The report counted the late writes and said that all had left their node in time, which
didn't say whether P2, counted from the arrival, had been broken.

The plan was to take a record's time as the arrival, and to subtract the least (record's time - send)
nearby to remove the clocks' offset. Reading the node's code showed that this is unsound both ways:

- The deadline counts from an early bound, but the record has the likeliest time: the timestamp of the
  newest segment in the read. A write that lay in a paused node's socket has the time of a later request,
  and would be blamed on the way in. That is the very case that P2 is about.
- A busy loop uses the time at which its turn began. If it loses its core then, the record is dated
  before the send, and that one record would lengthen every way in around it.

The logged wait starts before the arrival and ends after the read, so it covers both errors. The proof
takes it off the late write's time and adds it to its neighbours'. The price is that a write's wait counts
twice, so one held for over half the deadline seldom gets into the better class. The count under the first
plan is printed beside it, as an estimate. The neighbours before and after are asked apart, since one minimum
over both would take a forward step of the node's clock for a slow way in.

Besides planted records, two runs of 10 s with real nodes had a known cause (one clock, `--pipeline 8`, 1,500 writes a second):

| done four times | late | way in | way out | left late |
| --- | --- | --- | --- | --- |
| Packets to the nodes' station ports dropped for about 50 ms | 110 | 110 | 0 | 0 |
| The controllers' process stopped for 100 ms | 7 | 0 | 7 | 0 |

The second also shows a limit of the simulator: pipelined requests that wait in a controller's socket share
the newest one's timestamp, so a stalled controller looks like a slow way out. That errs against the gate.

**"5% busy" was saturated.** Service time was the right measure on loopback. With one request in flight and
a round trip of 2 ms, a controller gets under 500 a second, however quick it is. The checker doesn't know the round
trip from the leader, so the report gives the one at which the rate served would fill the connection.

**"P5 held" was printed for runs that never lacked a quorum.** It now takes a write that was sent while two of
its cell's nodes were known to be out.

**One fault counted as two** when two load hosts timed it 0.1 s apart. Overlapping faults of one kind and the
same nodes now merge, but only one to one, so two that a single report tells apart stay two.
