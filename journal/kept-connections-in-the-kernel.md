# Kept connections: the kernel's side

[a-connection-outlives-its-node.md](a-connection-outlives-its-node.md) has the notes and the heir's proof. This entry has the two filters, the raw segments, their model in the simulator, and the runs on real nodes.

## The problem

With 0.6.0, a node's pause of 300 ms broke all 240 connections in 24 faults. Stock pymodbus was then out for 12 s, and libmodbus for good.
A prototype kept all 880 connections in 80 faults, but let seven writes run late in partitions. `on_failover` is `"reset"` by default,
since `"keep"` still costs a saturated flood some writes, as shown below.

A paused process's kernel goes on acknowledging, and a killed one's resets. Without a filter, the prototype lost 30 of 60 connections in pauses, and all in kills.

## The filter on what leaves

| question | options | choice |
| --- | --- | --- |
| How is a connection found? | By the socket's mark or storage, or by its four ends | The ends. The resets after a kill come from no socket, and the probes from a raw one. |
| How does the limit get there? | A system call for each read, or shared memory | An array that the process maps. A steady request costs one store and one load. |
| How is an acknowledgement dropped? | `TC_ACT_SHOT` or `TC_ACT_STOLEN` | The second. `__tcp_transmit_skb` takes the first for congestion, and it would also swell the fence's count of drops. |
| Who cleans up after a kill? | A heartbeat that expires, a helper process, or the filter | The filter. A heartbeat can't tell a long pause from a death. With a linger of zero, a socket's end always shows as a reset, so the filter notes the first one and lets all pass a second later. |
| Which interfaces get it? | All, those of the floating addresses, or those that lead to a guarded station | The last, in the background. A plant that says `"reset"` gets none, and a station behind a second router is covered. Nothing rests on the filter, so the first milliseconds may go without. |

The filter notes when it first withheld an acknowledgement, and the process takes that time after it has stored a new limit. Each side writes first and reads second, the filter by a compare-and-exchange, so one of them always sees the other.
That instruction needs Linux 5.12. On an older kernel the node warns once, and its connections are reset as before.

An idle process's entries cost nothing, and a dead one's filter stays on the interface until the node starts again or `qgate fence remove` runs, as the fence does.

## Copies

The prototype broadcast each copy, and dated it by its arrival at the heir, less a millisecond. Both had to go.

- **A broadcast shows every command to every port.** The copies go to the two peers' own hardware addresses, which a thread looks up each second. A peer behind a router gets none.
- **A copy that lies in a stalled link would look fresh.** So the holder's filter dates it on the holder's own clock, and the heir converts that as it does a deadline.
- **A repeat would look fresh too.** The filter dates only a segment that begins where the last one ended, and only once it has seen the very bytes that the process last read. My first rule, "beyond what was allowed at the start", would have dated the repeat of a request that came before the filter was on.
- **The filter runs before the kernel has checked TCP's sum.** My first layout put the date into the TCP header, which would have let a damaged command run. It now lies in the ten bytes of the IP header that the sum leaves out, and the heir checks the sum.

A filter has no timer, so it can't wait to see whether the loop wakes. An idle loop's requests are therefore nearly all copied for nothing. Copying only after the loop's 5 ms of sleep would miss about one write in seven of a station that writes every 40 ms, by arithmetic.

## A flood lost writes to the filter

[A later entry](kept-connections-by-default.md#a-withheld-acknowledgement) has replaced the probes of this section.

A write that may have waited in its station for a withheld acknowledgement counts from then. In a full hall's flood on ten cores, which the nodes, the stations and the controllers shared, `"reset"` lost no write and `"keep"` lost 1 to 9%.
I suspected the copies, but a profile gave them under 1% of the time. Two switches found the cause, in one run each of 66,455 writes:

| the node | writes lost |
| --- | --- |
| as built | 5,707 |
| sends no acknowledgement of its own | 4,568 |
| never hears of a withheld one | 209 |
| both | 19 |

In a pipeline, nearly each reply's acknowledgement is lowered. Any turn over 5 ms then put the connection in doubt, and its probes made the next turn slower. Yet those stations held nothing back.

A TCP holds bytes back only by Nagle's rule or for its window. So it doesn't while it has fewer segments under way than it has had since its last loss. The filters now count both, and report a time only when the station has reached its own record. A station with Nagle's rule always has.

- **Counting segments since the last whole acknowledgement failed.** In a busy pipeline there is hardly one, so the count only grew, and 1,943 and 6,353 writes were lost.
- **The last 16 segments' ends, against the last acknowledgement that left, work.** Three runs lost 8, 135 and 650, against 65, 2,458 and 2,796 without it in the minutes before.
- **Linux repeats its last segment after about 2 ms without an acknowledgement.** That wipes the record. I considered sparing such repeats, but the filter also drops the answer that would tell the station that nothing was lost, so its window may really shrink.

## What Linux does, as the tests showed

- A station may delay its acknowledgement of a reminder that brings new bytes. It answers a second one at once.
- If that answer rides on a repeated request, the kernel's highest number is that segment's start, and not the end of what was sent. My test had assumed the end, and failed.
- A raw segment with an older timestamp is discarded whole, even if its bytes are the next.
- Between two namespaces nobody checks the sums of the kernel's own segments, so the test of a lowered acknowledgement uses a raw one.

## The model

The simulator's stations had no sequence numbers: a connection was one queue, and a handover moved it. That can't show a proof wrong. I considered giving all connections numbers, which would have changed the course of every known seed.
So only a floating station's connection under `--keep` goes by segments. It has an end in each kernel that has had it, Nagle's rule, delayed acknowledgements, timestamps or none, both filters and each raw segment.

With the usual faults, 1,000 seeds had only 19 takeovers, since most runs ended before a connection's first note. With a calm start and faults aimed at holders they have about 650.
Four of my first six kinds of failure were the model's own: a FIN that renewed the time of arrival, a machine that counted as off while it ran, and requests that only a filter had seen and so never "arrived".

`NeverLate` counts from a request's arrival at a node, so it would pass a write that a station's TCP repeats to the heir after 200 ms. `KeptInTime` counts from when the write could leave its station.

With a former holder that draws the stations back for up to 200 ms, it found the prototype's late writes again in 8 of 1,500 seeds: a write went to the former holder after the heir had settled, and ran when TCP repeated it. The heir now dates those.

At the end, 4 of 2,000 seeds failed. In two, a reply had outrun its note and the heir rightly reset, which the checker now excuses. Seed 1905 logs a wait that is 1.1 ms too long, for a frame in two pieces. Seed 1236 loses a poll on a connection that isn't kept. I didn't trace those two further.

## On real nodes

Three nodes in namespaces, on cores that other work crowded, with 8 rounds each of pause, kill, unplug, reboot and a stalled link. The lost node always led. Each cell counts the rounds with any error.

| client | connections broken, of 40 | pause and kill, of 16 | the other three, of 24 |
| --- | --- | --- | --- |
| pymodbus, libmodbus, mbpoll or lwIP 2.1, polling | 0 | 0 | 0 |
| pymodbus, writing | 0 | 0 | 0 |
| libmodbus, writing | 0 | 2 | 11 |
| the same without TCP options | 0 | 1 | 14 |
| lwIP, writing | 0 | 0 | 8 |
| frames in two pieces, with Nagle's rule | 0 | 14 | 24 |
| a pipeline | 0 | 4 | 13 |
| a pipeline without TCP options | 40 | 16 | 24 |

No write ran late or twice, and no answer was false. No poll waited over 241 ms. pymodbus hides a lost write behind one retry, after 3 s. The frames in pieces do badly. I suppose that their second piece waits in the station for an acknowledgement, and so is never copied.

With 3% of the stations' and the peers' packets lost, 24 rounds broke 5 connections beside that pipeline's, against all with `"reset"`. Writes ran up to 233 ms after their sending with either setting, as TCP's repeats may. None ran twice, and no answer was false.

Half a hall's flood took 16.4 and 17.1 CPU seconds with `"keep"`, against 14.2 and 14.9, and lost nothing. That is 15% more, and predates the notes' sharing of packets. The full flood's last three pairs took 8 to 15% more.
