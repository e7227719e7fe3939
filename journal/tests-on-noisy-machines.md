# Tests on noisy machines

## The problem

Five tests that passed on the development machine failed in CI, on a virtual machine with noisy
neighbours. CI stopped there, so nobody knew about the tests that need root or the black-box check.

`tools/stress.py` reproduces such a machine. It runs a busy loop on each core, and about once a
second a real-time loop takes all cores for 20 to 200 ms. SIGSTOP was the obvious way to do that and
was not used: it makes `epoll_wait` and timed reads fail with `EINTR`, which stolen time doesn't, and
SIGCONT wakes the nodes that a test has paused. Some runs also delayed each flush by 1 to 10 ms, and
one in 200 by 250 ms.

## What it found

The first guess was that every failure was a test with too short a timeout. Half were not.

| the product was wrong | now |
| --- | --- |
| The line compared requests in company with the *slowest* lone one. One slow answer among the first two hid a serial gateway for good, since polls then never came alone again. | A lone answer counts for no more than the one before it. A baseline that is too low mends itself, and one that is too high can't. |
| `doctor` had the same flaw, and could also take two slow rounds for a serial line. | It leaves out the slowest read, and needs five slow rounds. |
| One stall under several requests in flight passed for two slow answers, and `status` advised a longer deadline. | Only answers that didn't overlap count. |
| A device whose close came with its answer never got the advice to set `reuse_connections`. Real sockets had hidden this by losing the race now and then. | Such a close settles the trial. |
| A write that the fence stopped left an idle controller "hung", which is critical, until its next answer. | Silence needs a request in flight or a timeout. |
| A new machine started although the old one still ran, if that took over a second to answer. `init --forget` had the same flaw, at 1.5 s. | A port that takes a connection and says nothing is a running node. |

| the test was wrong | now |
| --- | --- |
| The line's tests slept on real sockets. | Those of its logic run on virtual time. |
| A node ends a connection that is stuck for 3 s, so the flood ended before a slow machine's test did. | The flood reconnects. |
| A write may pass a poll of other registers after a tenth of its time. | The pipeline polls the register that it writes. |
| Failover tests counted lost writes at a deadline of 50 ms. | The deadline and the pause are scaled up, and the leader must change twice. |
| Without the fence, the reset had to beat TCP's first retransmission in real time. | That race is tested on virtual time. The real test checks that nothing follows the reset. |
| The console's totals include writes that were only counted, and a busy node logs drops late. | The test adds those from the raw chain, and stops the load first. |
| Each of 40 plants drew its own loopback addresses, so two collided about once in 77 runs. | A process takes them in turn from one random start. |
| The checkers took a stalled station or controller for a late gate. | They count from the earliest or latest provable moment. TCP keeps only the last timestamp of the segments that wait in a socket. |

Two of the five failures in CI never recurred, even with stalls of 500 ms: the devices that answer
with the next id, and that close after each answer. Both tests had a timeout of 400 ms, and their
output was lost. They pass on virtual time, and fail there when the code that they test is broken.

## Virtual time for the line

| option | why or why not |
| --- | --- |
| Longer timeouts | The tests wait for them to expire. At 400 ms they already took 10 s. |
| A virtual clock over real sockets | The kernel delays its acknowledgements in real time. |
| Tokio's paused clock | Its timers round up to a millisecond, and the line tells 2 ms from less. |
| Scripts as futures that are all polled every 100 µs | Chosen. It needs no wakers or timer queue, and the scripts kept their shape. |

The tests now take 0.4 s, with 256 random devices in the place of 16. Eleven bugs were planted in the
line, one at a time, and each was caught.

## Failures under stress

Each round ran on four cores, with 32 test threads.

| tests | rounds that failed before | after |
| --- | --- | --- |
| The line | 3 of 3, and 8 of 8 on two cores with stalls of 500 ms | 0 of 6 |
| Real nodes | 2 of 2 | 4 of 10, for three further causes, and then 1 of 12 |
| Scarce connections, on the slow disk | 3 of 3 | 0 of 6 |
| The console | 4 of 4 | 0 of 4 |
| Every kind of fault | 1 of 3 | 0 of 2 |
| The black-box check | 2 of 2 | 0 of 5 |

One later black-box run, with no stress, had a write that the node dated 0.2 s after its send. It was
the first on a new connection, and the node read it a moment after that station's next send. That
suggests that it had stayed in the station's TCP, but the record couldn't prove it, and 183,000
further connections didn't repeat it. Stations now note what their TCP has yet to deliver, so the
check excuses such a write only on evidence. If it comes back without that evidence, suspect the node.
[arrival-time.md](arrival-time.md#a-first-write-that-was-dated-200-ms-late) goes through that record.

The one failure among the last twelve rounds of real nodes is unexplained too. None of the released
plant's three nodes came up, and their output had been discarded. It is now kept. Another test's
plant may have drawn their fixed addresses, which it no longer can, but the odds were only 1 in 1,500.
