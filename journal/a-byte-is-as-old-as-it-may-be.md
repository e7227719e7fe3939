# A byte is as old as it may be

## The problem
[A write's proof](a-write-proves-its-age.md) said when a byte first left its station for this node. It could have waited before that in two places: at a former holder of its address ([4011](bugs/4011-write-runs-late-after-a-planned-move.md)), and in the station's own TCP ([4015](bugs/4015-abandoned-write-waits-in-its-station.md)).

## At a former holder
A byte that may be a repeat is as old as the last proof that covers it. It is no repeat only if it fills no gap, and comes too soon after that proof.

| | the proof | too soon | the contest ends |
| --- | --- | --- | --- |
| planned move | the last that the former holder passed on | within a round trip, which no TCP undercuts | when the station answers here with nothing missing |
| heir | the connection's own | within Linux's 190 ms | when the former holder can draw no station |

A moved connection is now probed at once, and again after an eighth of the time since the move, since its first answers go to the former holder. It used to wait for 47 ms.

| option | why not |
| --- | --- |
| The heir's drain after a planned move too | It takes up to 16 rounds in a pipeline, and every write counts from the move meanwhile. A drain is for bytes that never left the station, and those never reached the former holder. |
| A round trip in place of 190 ms for heirs too | Their contest lasts for seconds, so each connection would need a proof every few milliseconds, and a distant station would lose every write. So `keep` still rests on Linux's timer. |
| No allowance for a round trip | Behind a router, a distant station's bytes come straight here at once, and its proof takes a round trip. It would lose writes in every move. |

These three are by reasoning. A station in `unprobed_hosts` can show only gaps, and its writes are undated as before.

## In the station's send buffer
We expected this to be beyond proof, and to end with such writes logged as `undated`. A healthy pipeline is never quiet either, so at first it seemed to send the same packets as a backlog. It doesn't, since TCP fills each segment from what is waiting.
So a short segment shows that the buffer was empty as it left, and a quiet round shows it too. The node needs no capture for that. If the bytes between two looks are no multiple of the segment's size, one segment was short.

- A short segment is dated by the proof before it. That is also the rule for Nagle's, which keeps bytes behind one short segment.
- While the connection is sparse, a reply's acknowledgement still renews the proof by itself, so a station that polls needs no probe.
- A quiet round counts only if the node had acknowledged all. Linux ignores the acknowledgement in a probe, so a bare one goes first.
- The edge of a window makes short segments too. So nothing counts while bytes lie unread, or until 16 KB in a row have been read and a further proof has come.

| option | why not |
| --- | --- |
| Only quiet rounds | A pipeline at 5,000 requests a second, or any that is far away, never has one. |
| Those pipelines logged as `undated` | The old writes would still run, and healthy pipelines would lose their `run_once` receipts. |
| The mean size of the segments | A thousand small ones hide the start of a backlog, and a duplicate passes for a short one. |
| The kernel's `tcpi_rcv_mss` alone as the full size | It is the largest segment seen, so equal batches of 600 bytes would pass for a backlog. We kept it within a quarter of the agreed size, which [was wrong too](bugs/4390-equal-batches-pass-for-a-backlog.md). It now counts only while reads end inside frames. |

Only the rule that we chose was built.

**Its first version cost a slow link writes.** On 19,200 bit/s with four connections, a request often crosses a probe, whose answer then renews nothing. We probed again at once, with an acknowledgement ahead, and began a drain if the proof lapsed meanwhile. That filled the link, and `probes_fill_slow_link` failed in 6 of 10 runs.
Now such a connection waits two round trips for its reply's acknowledgement before it probes or drains, and a reply stands in for the bare acknowledgement.

That wasn't enough, and on a crowded machine the code before this change failed too. A probe left one round trip before its proof's end, and on such a link the answer queues behind the other connections'. These runs had four connections write in turn, and count those in which one lost two writes in a row. The machine's load changed between the groups.

| side by side | failed |
| --- | --- |
| Before this change, and with it | 8 and 14 of 30 |
| With it, and with the probe timed by the last answer's delay | 6 and 6 of 21 |
| In that group, three variants that also put off a probe's retry | 13 to 16 of 21 |
| With it, and with the probe two round trips before the end, but no sooner than its interval | 13 and 2 of 32 |

We kept the last. Its cost is more probes for stations over 60 ms away, up to what the budget already counts.

The new timing of probes made seed 126 of `--interlocks` start a mixed lot. The fault was the simulator's: a station whose reset a cut had lost went on answering probes, as no TCP does. It no longer answers.

## What is left
- A stack that never joins waiting writes into one segment, or a path that allows under three quarters of the agreed size, sends a backlog in the packets of a healthy pipeline. That is a stated assumption.
- A pipeline that is never quiet, and whose every batch is a whole number of full segments, passes for a backlog.
