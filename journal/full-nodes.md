# Full nodes, without the timetable

## The result

[The timetable](timetable.md) is gone, and three rules that follow the backlog took its place.
**Both targets for capacity are missed, and past its capacity a node can still lose more writes than 0.6.0.** It mostly loses fewer polls.

Nodes had two cores and two loops, on an idle machine with 32 cores and thin LTO. Commit 8bc5440b alternated with 0.6.0 in runs of 2.5 s, which include the flood's sudden start. Answers were checked, and logs were not.
The host took cores in the second round.

| load | writes lost, %: 0.6.0 | now | polls lost, %: 0.6.0 | now |
| --- | --- | --- | --- | --- |
| 2 halls | none | none | 0.011; 0.053; 0 | none |
| 2.5 halls | none | **0.002; 0.013; 0.074** | 0.70; 0.13; 0.76 | 0.012; 0.37; 0.029 |
| 3 halls | 0.26; 0.27; 0.70 | **4.2; 1.4**; 0.25 | 23; 19; 11 | 16; 14; 4.9 |
| Legacy, 1.25 | 0; 0.33; 0 | 0; **0.55; 0.006** | 0.11; 25; 0.37 | 0; 0.044; 0 |
| Legacy, 1.5 | 0.014; 1.2; 0.17 | **0.18; 1.6**; 0.051 | 2.6; 41; 1.3 | 2.8; 0.28; 0 |
| Legacy, 1.75 | 3.5; 0.44 | 0.51; 0.43 | 49; 21 | 3.3; 10 |
| A flood on a tick, two requests open | none | none | none | none |
| 60,000 polls triple for 2 s, two open | none | none | 1.5; 0.80 | **2.8**; 0.38 |
| A normal hall with bursts of 20 times the writes | none | none | none | none |
| A normal hall that waits for each reply, beside a host with 16 polls open on 504 connections | none | none | none | none |
| The same, with 500 open on 168 | none | none | none | none |

- By the strict rule of 0.01%, these rungs give 2 halls and about 1.25 legacy halls. The timetable had reached 2.5 and 1.5 on another day. We ran no whole climb.
- The flooding host got 78,000 to 163,000 answers a second, and the figures are the other stations'. With 500 open, their polls' 99th percentile was 108 ms against 28.
- Tripled polls are more than the nodes can serve, and a station gives up what has been in its own queue for a second. We didn't check that each connection got an answer in each second.
- A later series met a host that took up to 69 core-seconds in 38 s. At 3 halls the new code then lost 6.7, 29 and 78% of the writes, and 0.6.0 lost 2.4, 6.8 and 4.0%. **0.6.0 refuses nearly all polls there, and is the better at saving writes.**

## Why the timetable went

- **A full loop batches by itself.** The earlier entry compared the CPU at 2 halls, but a loop without rests fills its core at any such load. At 3 halls a request took 23.4 µs and 2.2 segments with the timetable, and 23.7 and 2.2 without.
- **It stayed when it wasn't needed.** At 2 halls it left the nodes at 4.7 of 6 cores with a median of 14 ms, and lost 1.1% of the writes in a run beside which 0.6.0 lost none. After a rolling restart of 380 cells, all six loops kept the longest period.
- It starved stations with few requests open ([2920](bugs/2920-timetable-starves-stations-with-a-window.md)).
- Every write was 12.6 ms old by its deadline's clock when it was read, on average. It is now 7 to 10 ms at 3 halls.

[A patch](full-nodes-timetable.patch) on commit 8bc5440b brings it back.

## Each change by itself

These are single seeds of the simulator, with nodes four times slower than real ones and polls of other registers than the writes'. Each row adds to the one above. A cell gives the writes lost, and then the polls, in percent.

| | nearly full | a quarter more | legacy, nearly full | legacy, one node 2.2 times slower |
| --- | --- | --- | --- | --- |
| The timetable | 0, 0.4 | 0, 10 | 0, 1.0 | 9.2, 19 |
| None, and no poll past 64 open | 0, 3.0 | 0, 20 | 0, 7.4 | 11, 20 |
| A long turn defers lines with only polls | 0, 2.7 | 0, 20 | 0, 6.2 | 7.8, 22 |
| Polls gather for 6 ms while the loop is pressed | 0, 2.0 | 0, 18 | 0, 2.6 | 8.0, 22 |
| Requests gather in their sockets for 9 ms, not 6 | 0, 1.0 | 0, 13 | 0, 1.6 | 4.4, 21 |

The gap that we kept is the crowded machine's 10 ms, which gave 0.6 and 17% of the polls in the fourth row. It holds only in a turn that follows one with work left over, so it needs no rule for its end.
The last row also moved the threshold for late reads. That cost a flood of ten times the best rate 15% of its throughput, so only the gathering moved in the end.

- **The limit on open polls** mends [bug 3040](bugs/3040-deferred-polls-fill-a-connection.md). With ten times too many polls, simulated nodes lost 14% of the writes with no limit, 2.2% with 64 and 0.9% with 16. Where stations poll what they write, it was 22, 14 and 2%.
  A busy connection has 16 open after 27 ms, so we kept 64. [A patch](full-nodes-sixteen.patch) uses 16 only while a turn can afford fewer than eight polls.
  It cut one load's lost writes from 15 to 2.6%, but refused polls after an outage, and so failed `last_node_answers_its_polls_while_the_writes_of_an_outage_are_logged`.
- **Deferred lines** mend [bug 3041](bugs/3041-relayed-polls-keep-a-leaders-turns-long.md). On real nodes at 1.75 legacy halls, 0.51 and 0.43% of the writes were lost with them, and 4.1 and 2.2% without. With pipelines they gained nothing that we could see, since polls go along with writes.

## What failed, and what is left

- **The remaining losses look like one loop that reads too little.** At 3 halls the mean write waited 7 to 10 ms to be read, and the slowest 70 to 150 ms. 0.6.0 let a turn read four times as long in that case.
  [A patch](full-nodes.patch) on commit 8bc5440b has two cures. Reading for 2.25 ms in place of 1.5 lost fewer writes in 6 of 9 pairs, but fails the test of a turn's length.
  Cutting the quota when writes are read late won 4 of 7 pairs, and did nothing in the simulator. The host was too noisy to accept either.
- **Lost packets on two-core nodes are not settled.** That load needs namespaces, which the idle machine couldn't make. On ten cores of a busy one, the flood alone nearly fills the nodes, and both programs lose writes and polls with no packet lost.
  With 1% of the controllers' packets lost, 0.6.0 lost 0.30, 0.002 and 0.03% of the writes, the timetable 0.40 and 0.22%, that build with no timetable 0.63%, and commit 8bc5440b 0.16%. So the timetable wasn't the cause. We infer that it is the overload above.
- **The shared thread seems to cost bursts** ([2921](bugs/2921-a-sudden-flood-loses-writes.md)).
- We didn't measure a flood with one node down again.
- Two rigs side by side on one machine differed by more than any change did. So did ten reserved cores beside builds. Only the simulator ranked the rules reliably, and it lacks the stalls that cost real nodes their writes.
- We suspected the scheduler. At 2 halls a loop waited over 2 ms for its core about three times a second, mostly behind the sealer or the other loop, and the flush thread five times. 0.6.0 has nearly the same.

## The distance to the target

At 3 halls a request takes 23.6 µs, and 4 halls would need 18. A full node with the timetable spent 40% in its own code, 30% in sends, 15% in reads and 3% in the flush thread.
Its largest functions were `memmove` with 2.5% and `Summary::apply` with 1%. Nearly half of the reads' time is Linux's bare acknowledgements, which a station's congestion window needs. We found no single cost to fix.
The new code has about a tenth more user time for each request than 0.6.0 at every load here.
