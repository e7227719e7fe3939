# A hall's faults against their targets

These are single runs of a hall in network namespaces, built without LTO. Each node had two of ten cores, and the machine's other 22 were very busy. The load was 8,300 writes and 33,200 polls a second on 42 cells, unless a row says 380.
The rows come from several commits of one day. Each gives the writes that were lost or late, the share of polls lost, and the longest gap at a controller.

| fault | target | measured | met |
| --- | --- | --- | --- |
| None | 0; 0%; 50 ms | 0; 0%; 6 ms | yes |
| A rolling restart | 0; 0.01%; 100 ms | 0; 0%; 25 ms | yes |
| A node loses 30 ms of every 100 | 200; 0.1%; 100 ms | 47; 0%; 40 ms | yes |
| The stations' packets to a node are cut | 2,800; 3%; 1,000 ms | 2,695; 2.4%; 900 ms | yes |
| Its packets to them are | 2,800; 3%; 1,000 ms | 2,349; 2.9%; 827 ms | yes |
| A kill | 80; 0.1%; 100 ms | 106; 0.12%; 35 ms | no |
| A pause of 300 ms | 150; 0.1%; 100 ms | 246; 0.67%; 79 ms | no |
| A power cut, with `on_failover = "reset"` | 250; 0.3%; 100 ms | 282; 0.26%; 79 ms | no |
| A cut from everything, with that setting | 250; 0.5%; 100 ms | 230; 0.54%; 74 ms | no |
| A cut from the controllers | 150; 0.1%; 100 ms | 205; 0.44%; 77 ms | no |
| A ring's cut of 50 ms | 400; 0.5%; 100 ms | 244; 0.16%; 135 ms | no |
| One of 200 ms | 1,900; 1%; 300 ms | 2,038; 0.72%; 282 ms | no |
| 380 cells, and a kill | 250; 0.5%; 150 ms | 490; 0.39%; 149 ms | no |
| 380 cells, and a rolling restart | 50; 0.5%; 150 ms | 5,004; 3.9%; 1,297 ms | no |

Stations still lost their connections in the kill, the pause and the cut from the controllers, so those rows don't show what kept connections gain.

## What we saw
- **The host decides much.** While it took two or three cores away, the rolling restart lost 3,308 writes, and 2,702 with 0.6.0. Those runs are left out above.
- **Two nodes of two cores barely carry 380 cells.** They use 1.9 cores each, and the profile is flat. Any burst then causes needless elections, which [part leads from their addresses](whole-cells.md).
  The rolling restart lost 6,475, 11,479, 18,031 and 5,000 writes in one run each, from before those changes to after the last. So they haven't been shown to help it.
- **A ring's cut still moves some addresses,** whose holders seem cut from their controllers. We didn't trace that.
- **The last node answers its polls.** With two nodes away for 1.5 s in a hall's flood, it left none unanswered, then or as they came back. With the same polls on only three cells it lost 3.2% as its peers came back, nearly all after a pause. We didn't trace that either.
- **Lost packets cost more than with 0.6.0,** in one run of each, 25 minutes apart. With 1% lost between the nodes in a flood, 0.32% of the writes and 2.1% of the polls were lost, against none. With 1% lost to the controllers, 2.6% of the polls were, against none. The rows at the normal load were alike. Part of that was [the timetable's early start](timetable.md#when-it-starts), and part the machine's other work.
- **With the timetable's later start,** the rolling restart of 380 cells lost 885 writes and 0.14% of the polls, with a gap of 293 ms. Just before, the early start lost 3,269 and 3.2%. Those are single runs.
