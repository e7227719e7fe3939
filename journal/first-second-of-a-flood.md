# A flood's first moments, and flushes that queue

## The result

A hall's flood had a 99.9th percentile of 1.33 times 0.6.0's, and 27 nodes on one machine had 0.6.0's median where 0.6 of it was the target.
**We found the tail's cause and no cure, and both targets are still missed.** Two small rules came of it: flushes that queue for one core keep apart, and a node of two cores shares no thread.

Variants alternated on an idle machine with 32 AMD EPYC cores and one disk, with thin LTO, under one simulated plant. Answers were checked, with no finding, and logs were not.
[A patch](first-second-of-a-flood.patch) has the switches and scripts of each series. Times are in ms.

## The tail is the first 50 ms

In runs of 3 s, the slowest write of a later second took 3 to 6 ms, against 6 to 8 under 0.6.0. In the first second it took 27 to 30, against 15 to 20.

A profile of the whole machine showed why that second is slow under both. These are the ranges of six runs of the new code.

| ms into the flood | cores that the six loops got | cores on which anything ran |
| --- | --- | --- |
| 0 to 10 | 1.6-2.5 | 6-9 |
| 10 to 20 | 3.0-4.0 | 7-10 |
| 20 to 40 | 3.4-4.0 | 9-13 |
| 40 to 60 | 3.9-4.7 | 11-13 |
| 60 to 100 | 5.2-5.7 | 14-18 |

The loops need about five cores, and get them only after 60 ms, while over 20 lie idle. We [had seen this packing before](cold-caches.md#the-first-second-of-a-flood), and suppose that Linux avoids virtual cores that the host has put to sleep.
0.6.0's loops need about four, so they fall less far behind. On ten reserved cores of a busy machine, neither program had a slow first second.

| each by itself | the 99.9th percentile | beside it, as it was | beside it, 0.6.0 |
| --- | --- | --- | --- |
| No shared thread | 12; 16; 17 | 17; 20; 20 | 10; 14; 9 |
| The shared thread parts four times as soon | 18; 16; 13 | | |
| Loops keep off the disk's core | 14; 12; 19 | | |
| That, and the flusher stays on it | 15; 21; 23 | | |
| Scheduler slices of 0.1 ms | 22; 18; 19 | | |
| A heap that was touched beforehand | 16; 17; 13 | | |
| Flushes half as far apart | 14; 18; 18 | | |
| A loop moves to a random core as it parts, in six runs | 15-19 | 13-21 | 8-16 |
| It moves whenever it has waited for a quarter of 2 ms | 14-20 | | |
| Both, and it looks each millisecond | 14-19 | | |
| Replies are never parted, in six runs of 2 s | 13-22 | 15-21 | 10-15 |
| The quota of polls never shrinks | 14-22 | | |
| Those two, and no shared thread | 11-19 | | |
| Relayed polls don't wait | 14-22 | | |
| Flushes at least 1 ms apart | 12-19 | | |
| **Rests of 0.2 ms, as in 0.6.0** | **12-14** | | |

Only the rests help clearly, and they take the median from 1.16 back to 1.66. We kept the median, since 50 ms are far off and the tail of a lasting flood is the better one.
Flushes 1 ms apart are a third choice, with a median of 1.30 and 6% less CPU.

## Bursts on two cores

A normal hall had 20 times its writes for 50 ms in each 500, on nodes of two cores. These are six runs of 5 s, after the timetable had gone.

| | writes lost | p50 | cores |
| --- | --- | --- | --- |
| 0.6.0 | 0; 0; 0; 1; 4; 1 | 2.4-2.6 | 2.7-2.9 |
| A shared thread | 0; 12; 0; 16; 1; 0 | 2.6-3.2 | 2.6-2.7 |
| That, and a loop that parts is sent to the other core | 12; 32; 0; 4; 22; 9 | 2.4-3.1 | 2.5-2.8 |
| **No shared thread** | 0; 0; 0; 0; 3; 4 | 1.9-2.5 | 2.9-3.0 |

Lost writes come before CPU, so loops now share only on a node with over two cores. On 32 cores, [earlier runs](untuned-loads.md) lost writes with and without sharing. **We didn't measure a node of four cores.**
**Our first rule asked for two idle cores, and ended all sharing.** A large node doesn't measure its cores, and so reports none idle. The rule's unit test passed, and only [the release's figures](figures-of-0.7.0.md#the-release) showed it, as a normal hall that took a quarter more CPU. No test checks that a real node shares.
We weighed staying apart for longer after each parting. That wouldn't save the first burst, which is what an alarm is.

## Flushes that queue

With 27 nodes on one disk, all flushers [run on the disk's core](writes-lost-on-27-nodes.md), and each asked for a flush in every turn. That kept the core full, so a write waited for the flush in progress and then for its own, each at the back of the queue.
These runs have 150,000 writes a second for 4 s.

| | p50 | cores | writes lost |
| --- | --- | --- | --- |
| 0.6.0 | 12.1; 12.2; 12.9 | 12.2; 12.3; 12.7 | 157; 0; 0 |
| As it was | 12.2; 12.9; 13.5 | 12.3; 12.6; 13.3 | 32; 83; 33 |
| Flushes 5 ms apart | 10.4; 10.2; 13.6 | 11.2; 11.3; 13.3 | 0; 0; 37 |
| That, and turns of 1 ms | 8.9; 7.9; 10.1 | 13.8; 13.5; 15.2 | 285; 0; 0 |
| Flushers anywhere, 6 ms apart, and turns of 1 ms | 7.7; 7.9; 9.2 | 14.3; 14.6; 15.7 | 2; 508; 22 |

A fixed gap would harm a node that is crowded by other work and has its disk to itself. So the second series made the gap a multiple of what a flush takes on that core, up to a tenth of the deadline.

| | p50 | cores | writes lost | p50 at the normal load |
| --- | --- | --- | --- | --- |
| 0.6.0 | 12.5; 12.4; 12.4 | 12.1; 12.2; 12.0 | 325; 4; 17 | 10.4; 9.7; 9.7 |
| No gap | 12.9; 12.5; 12.4 | 13.2; 12.1; 11.6 | 100; 12; 42 | 10.2; 10.8; 9.9 |
| Twice a flush | 11.6; 11.3; 11.8 | 12.2; 11.8; 11.6 | 31; 33; 12 | |
| **Four times** | 11.7; 11.8; 10.9 | 12.9; 11.9; 11.5 | 12; 9; 3 | 9.2; 9.5; 9.5 |
| That, and a crowd is seen in 40 ms, not 125 | 11.2; 11.1; 11.3 | 12.2; 11.6; 11.5 | 0; 0; 2 | |
| Those, and turns of 1.2 ms | 11.1; 9.3; 9.3 | 14.1; 13.6; 13.7 | 0; 0; 0 | |

The rule gains about a millisecond and two thirds of the loss. It gains less than the fixed gap, since it lets the queue grow until it can see it.
We left the 125 ms, because Linux counts idle time in steps of 10 ms, and we had no run on small machines. Shorter turns trade one missed target for the other.

Submitting flushes by io_uring would end the queue. We didn't build it: a write that outlives its killed process could land after the next start has read the log, and the store relies on that never happening.

## Wrong guesses

- **That the shared thread made the tail.** It was our first suspect, and a short flood without it is only somewhat better. [The release's longer runs](figures-of-0.7.0.md#with-the-shared-thread-back) suggest that it does account for a part.
- **That moving a starved loop would cure the packing.** We suppose that the simulators and the flushers, which are packed too, then hold it up instead.
- **That the quota of polls did it,** since the slowest writes took about the 27 ms for which one waits behind a poll.
