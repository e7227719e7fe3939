# A hall's faults against their targets

## The release's runs

These are three runs of each scenario on commit 03f0d777, built without LTO, with the default `on_failover = "reset"`. Three nodes had two cores each, and the load four. It was 8,300 writes and 33,200 polls a second on 42 cells, unless a row says 380.
**The machine's other 22 cores were overloaded, and that alone lost writes, as the first row shows.** Only the rows marked "calmer" ran as that work ended. A row is met if its median run is.

| fault | target: writes; polls, %; gap, ms | writes lost or late | polls lost, % | a controller's longest gap, ms | met |
| --- | --- | --- | --- | --- | --- |
| None | 0; 0; 50 | 131, 121, 162 | 0.07, 0, 0 | 109, 63, 80 | no |
| None, again | 0; 0; 50 | 118, 138, 39 | 0, 0.26, 0 | 63, 79, 40 | no |
| A rolling restart | 0; 0.01; 100 | 2, 406, 81 | 0, 0.005, 0.01 | 46, 942, 68 | no |
| A kill | 80; 0.1; 100 | 291, 290, 292 | 2.9, 0.79, 0.46 | 67, 78, 75 | no |
| A pause of 300 ms | 150; 0.1; 100 | 301, 262, 293 | 0.89, 2.2, 19 | 96, 90, 100 | no |
| A power cut (calmer) | 250; 0.3; 100 | 246, 236, 229 | 0.29, 0.29, 0.30 | 83, 95, 85 | yes |
| A cut from everything (calmer) | 250; 0.5; 100 | 286, 277, 221 | 0.56, 0.56, 0.50 | 95, 87, 85 | no |
| A cut from the controllers | 150; 0.1; 100 | 452, 256, 286 | 1.4, 0.50, 0.63 | 129, 97, 102 | no |
| A ring's cut of 50 ms | 400; 0.5; 100 | 229, 268, 386 | 0, 0, 0.24 | 115, 118, 100 | no |
| One of 200 ms | 1,900; 1; 300 | 2,069, 2,247, 1,755 | 0.009, 0.03, 0.01 | 278, 297, 251 | no |
| A node loses 30 ms of every 100 (calmer) | 200; 0.1; 100 | 42, 95, 23 | 0, 0, 0 | 41, 38, 42 | yes |
| The stations' packets to a node are cut (calmer) | 2,800; 3; 1,000 | 2,511, 2,282, 2,365 | 2.3, 2.2, 2.2 | 898, 899, 904 | yes |
| Its packets to them are (calmer) | 2,800; 3; 1,000 | 2,004, 2,177, 2,272 | 2.5, 2.7, 2.6 | 836, 855, 813 | yes |
| 380 cells, and a kill | 250; 0.5; 150 | 5,220, 1,021, 1,127 | 3.2, 0.52, 0.70 | 1,955, 157, 344 | no |

The rolling restart of 380 cells has [its own entry](a-stop-goes-cell-by-cell.md#the-runs). It lost 7,479 writes and 2.7% of the polls on commit 33266841, against a target of 50 and 0.5%.
At a hall's normal load, 36 restarts on 03f0d777 lost none of 180,323 writes and no poll.

### What an outage is made of
We sorted single runs' losses into bins of 5 ms. A third of the hall sends 2.8 writes in each millisecond.

| fault | parts | the least that a reset can cost |
| --- | --- | --- |
| A power cut or a pause | The election is over at 25 ms. The address moves at 45 to 50, the station is reset by 55, and it waits 20 to 30 ms before it connects again. | About 195 writes |
| A kill | The peers notice it within about 20 ms, and the rest is the same. | About 70, and 55 more for those 20 ms |
| A cut from the controllers | The leader notices at 33 ms. Leads and addresses move from 35 to 60, and the stations are back by 105. | About 160 |

**So only kept connections can meet the targets for a kill, a pause and a cut from the controllers.** They hardly lost a poll in single early runs, but lost 167, 249 and 516 writes, most of them as `late` in the 300 ms after the move.

After a ring's cut, [addresses moved for nothing](bugs/3080-ring-moves-addresses.md). With that mended, single runs on a calmer machine lost no poll, and 163 and 1,793 writes with gaps of 104 and 259 ms.
We infer that the gap after 50 ms is the station's own. Its TCP repeats a lost write only when its next request draws an acknowledgement, and some of 504 stations send none for 50 ms.

### A lone node
Two nodes were away for 1.5 s, with 16,600 writes and as many polls a second on three cells. Each run had two kills and two pauses.

| | commit 33266841, in four runs | 0.6.0, in three |
| --- | --- | --- |
| The last node's polls lost in the absence, % | 1.3, 4.6, 3.7, 1.1 | 0.03, 0.45, 0.04 |
| With those lost as its peers came back, % | 9.4, 14, 14, 15 | 3.8, 12, 7.0 |
| The worst outage after a kill, s | 2.5, 2.6, 2.5, 2.5 | 1.8, 1.8, 2.3 |
| After a pause, s | 2.0, 1.9, 1.9, 2.1 | 1.6, 1.7, 1.7 |

**That is worse than 0.6.0, and isn't mended.** A shorter run lost no poll, and had outages of 1.7 and 1.9 s. This load nearly fills each controller's one connection.
In the kill that we traced, every write was dropped as `held` for at least 0.65 s after the new term began. The cell had no source address, and its leader had been killed with writes in flight. We suppose that the hold counts from the restart, and not from those writes' deadlines. The lost polls aren't traced.

### Polls that we couldn't explain
The kills and pauses above lost many polls while the nodes used only 1.3 of their two cores. We suspected the rules that had just replaced the timetable. But six pauses, on builds from before and after those, each lost 940 to 1,021 polls.
In two of the kills with 380 cells, the node had not caught up after 10 s, while its peers used all of their cores ([bug 3400](bugs/3400-full-peers-starve-a-catch-up.md)).

## Beside 0.6.0

These are single runs on the same ten cores, as the machine's other work died down. **Its load differs between the rows, so they don't rank the builds.**
"Patched" is a9b0a7de with [the patch that we left out](bugs/3400-full-peers-starve-a-catch-up.md#a-fix-that-we-left-out). That file has the kills with 380 cells.

| fault | build | the machine's load | writes lost or late | polls lost, % | a controller's longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| None | 0.6.0 | 119 | 0 | 0.007 | 24 |
| | 902d6140 | 140 | 0 | 0 | 29 |
| | a9b0a7de | 19 | 0 | 0 | 9 |
| | Patched | 50 | 0 | 0 | 23 |
| A rolling restart | 0.6.0 | 57 | 207 | 4.9 | 47 |
| | a9b0a7de | 44 | 0 | 0 | 28 |
| | Patched | 73 | 271 | 0.03 | 766 |
| A kill | 0.6.0 | 71 | 139 | 0.80 | 41 |
| | a9b0a7de | 32 | 90 | 0.15 | 41 |
| | Patched | 84 | 163 | 0.21 | 67 |
| A pause of 300 ms | 0.6.0 | 53 | 215 | 0.68 | 81 |
| | a9b0a7de | 25 | 218 | 0.67 | 80 |
| | Patched | 63 | 245 | 0.60 | 79 |
| 380 cells, and a rolling restart | 0.6.0 | 235 | 29,067 | 27 | 2,615 |
| | 902d6140 | 254 | 32,389 | 13 | 5,814 |

In the last two rows, `status` showed the hall as whole 5, 4 and 12 s after the starts with 0.6.0, and after 6, 5 and 16 s with 902d6140.

### How long a stop takes
The service allows 30 s. These stops were of nodes with 380 cells on the overloaded cores, with 902d6140 or the patched build, and each ended with exit code 0.

| stop | seconds |
| --- | --- |
| One node | 5.9 to 8.2 |
| Two at once | 13 and 14 |
| The last one, alone | 3.8 |
| All three at once | 2.0 to 3.0 |
| One whose peers are both paused | 3.9 |

At a tenth of the load, `status --can-stop` allowed the three restarts of the manual's loop after 16, 3 and 20 s. At the whole load, which fills two nodes, it still refused the first after 40 s.

## Earlier runs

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

### What we saw
- **The host decides much.** While it took two or three cores away, the rolling restart lost 3,308 writes, and 2,702 with 0.6.0. Those runs are left out above.
- **Two nodes of two cores barely carry 380 cells.** They use 1.9 cores each, and the profile is flat. Any burst then causes needless elections, which [part leads from their addresses](whole-cells.md).
  The rolling restart lost 6,475, 11,479, 18,031 and 5,000 writes in one run each, from before those changes to after the last. So they haven't been shown to help it.
- **A ring's cut still moves some addresses,** whose holders seem cut from their controllers. We didn't trace that.
- **The last node answers its polls.** With two nodes away for 1.5 s in a hall's flood, it left none unanswered, then or as they came back. With the same polls on only three cells it lost 3.2% as its peers came back, nearly all after a pause. We didn't trace that either.
- **Lost packets cost more than with 0.6.0,** in one run of each, 25 minutes apart. With 1% lost between the nodes in a flood, 0.32% of the writes and 2.1% of the polls were lost, against none. With 1% lost to the controllers, 2.6% of the polls were, against none. The rows at the normal load were alike. Part of that was [the timetable's early start](timetable.md#when-it-starts), and part the machine's other work.
- **With the timetable's later start,** the rolling restart of 380 cells lost 885 writes and 0.14% of the polls, with a gap of 293 ms. Just before, the early start lost 3,269 and 3.2%. Those are single runs.

## Lost packets on an idle machine

One run of commit 0bcc90ee, on nodes of two cores, **missed three of six rows.** A flood lost 0.24% of its writes and 10% of its polls with 0.1% of the controllers' packets lost, 0.13 and 14% with 1%, and 0.21 and 6% with 1% of the peers'.
The last row, with 1% of both, lost nothing, and so did the normal load, nearly. The host took cores a few minutes later, and we have no run of 0.6.0 beside it. The cause isn't traced.
