# Loads that nobody tuned to

The speed work of 0.7.0 was tuned on a hall's flood and its normal load. These runs looked for loads under which it is slower than 0.6.0, or loses more.
**It is worse under sudden floods, and under scans on a tick on small nodes.** It is better under most light loads, but a poll's tail is twice as long.

## Method

The two programs alternated three times, for 3 s each, under one simulated plant. [A patch](untuned-loads.patch) on commit 4665b38f has the loads, the script and the switches.
Times are in ms, and the three runs are given in order. Every answer was checked, and no run had a finding. Logs were checked too, except in the second series and with TLS or a connection for each request.

## First series: commit 36f43bcc

It ran on an idle machine with 32 cores and one disk, with thin LTO. The host took 52 core-seconds in the new program's third round, and 5 to 19 in the others.

| load | program | a write's p50 | its p99.9 | a poll's p99 | cores | lost |
| --- | --- | --- | --- | --- | --- | --- |
| A flood of 6 s | 0.6.0 | 1.86; 1.47; 1.58 | 10; 9; 10 | 5; 4; 4 | 5.9; 5.1; 5.3 | |
| | new | **2.10; 1.84; 2.35** | 17; 13; 16 | 14; 12; 13 | 6.0; 6.1; 6.0 | |
| A flood, Zipf 0.7, 8 in flight | 0.6.0 | 1.85; 1.61; 1.59 | 10; 10; 8 | 8; 8; 7 | 5.6; 5.2; 5.2 | |
| | new | 1.46; 1.48; 1.62 | 16; 13; 13 | 9; 8; 9 | 6.2; 6.2; 6.1 | |
| Half a flood, Zipf 0.7, 1 in flight | 0.6.0 | 1.69; 1.66; 1.71 | 9; 8; 10 | 10; 8; 10 | 4.5; 4.4; 4.4 | |
| | new | 1.09; 0.99; 1.55 | 17; 10; 17 | 17; 10; 50 | 4.8; 4.4; 5.0 | |
| A flood of 123 registers | 0.6.0 | 2.00; 1.73; 2.00 | 19; 12; 11 | 17; 6; 6 | 5.9; 5.6; 5.9 | |
| | new | 1.74; 2.50; 2.59 | 20; 18; 17 | 20; 17; 13 | 6.0; 6.0; 6.1 | |
| A flood, each cell's stations on one node | 0.6.0 | 1.89; 1.74; 1.97 | 14; 12; 11 | 10; 7; 6 | 5.8; 5.7; 5.8 | |
| | new | 1.46; 1.38; 2.21 | 20; 18; 18 | 21; 23; 18 | 5.9; 6.2; 6.0 | |
| A flood on a tick of 100 ms, two requests open | 0.6.0 | 2.11; 2.05; 2.37 | 20; 23; 25 | 65; 68; 70 | 5.0; 5.1; 5.1 | |
| | new | 1.98; 2.64; 4.99 | 38; 40; 43 | **506; 922; 954** | 5.6; 5.4; 5.4 | **168; 965; 1,123 polls** |
| Normal, on a tick of 250 ms | 0.6.0 | 1.99; 1.93; 2.02 | 18; 18; 22 | 48; 47; 48 | 2.2; 2.2; 2.2 | |
| | new | 1.66; 1.65; 2.16 | 21; 17; 28 | 46; 47; 61 | 1.9; 1.9; 2.3 | |
| Normal, with 20 times the writes for 50 ms in 500 | 0.6.0 | 2.91; 2.61; 3.25 | 13; 22; 16 | 8; 7; 10 | 3.0; 3.0; 3.1 | |
| | new | 3.09; 2.46; 3.55 | 23; 18; 39 | 12; 9; 23 | 2.7; 2.6; 3.0 | **0; 0; 14 writes** |
| Normal, over 5,040 connections | 0.6.0 | 1.98; 1.92; 2.03 | 5; 5; 5 | 2; 2; 2 | 2.8; 2.7; 2.9 | |
| | new | 1.67; 1.67; 1.78 | 5; 5; 8 | 4; 4; 5 | 2.4; 2.4; 2.5 | |
| 24 screens beside 500 writes a second | 0.6.0 | 1.61; 1.58; 1.77 | 5; 5; 5 | | 2.1; 2.0; 2.1 | |
| | new | 1.20; 0.95; 1.46 | 4; 4; 5 | | 2.2; 2.1; 2.2 | |

The screens got 22, 22 and 21 thousand polls a second under 0.6.0, and 23, 27 and 21 under the new program.

## Second series: which change does it

It ran on such a machine too, and the host took nothing. The timetable starts after 5 ms behind, as above, or after 50 ms, or never. **Commit aa5372bb has since made it 50 ms,** for the sake of lost packets.

| load | timetable | a write's p50 | its p99.9 | a poll's p99 | writes lost | polls lost |
| --- | --- | --- | --- | --- | --- | --- |
| A flood | 0.6.0 | 1.57; 1.68; 1.61 | 12; 13; 16 | 7; 8; 9 | | |
| | 5 ms | 1.25; 1.56; 1.50 | 17; 18; 16 | 15; 18; 17 | | |
| | **50 ms** | 1.28; 1.18; 1.44 | 19; 17; 17 | 15; 15; 20 | | |
| | never | 1.19; 1.10; 1.30 | 18; 21; 15 | 13; 17; 12 | | |
| The flood on a tick | 0.6.0 | 1.87; 1.85; 1.84 | 21; 35; 30 | 65; 81; 72 | | |
| | **50 ms** | 1.38; 1.34; 1.30 | 32; 28; 26 | 75; 70; 71 | | |
| | never | 1.33; 1.27; 1.33 | 31; 33; 31 | 73; 77; 71 | | |
| The bursts | **50 ms** | 2.61; 2.91; 2.51 | 38; 28; 32 | 16; 15; 11 | **6**; 0; 0 | |
| | that, with no shared thread | 2.06; 1.87; 2.11 | 42; 18; 15 | 17; 5; 6 | **16**; 0; 0 | |
| Nodes of two cores, a flood | 0.6.0 | 2.29; 2.16; 2.25 | 11; 10; 12 | 8; 7; 8 | | |
| | 5 ms | 1.84; 2.58; 1.51 | 16; 19; 12 | 27; 33; 8 | | |
| | **50 ms** | 2.56; 1.46; 1.57 | 23; 13; 13 | 96; 8; 8 | **2**; 0; 0 | |
| Those, the flood on a tick | 0.6.0 | 2.38; 2.33; 2.37 | 24; 21; 31 | 74; 75; 76 | | |
| | 5 ms | 4.48; 3.55; 3.73 | 47; 38; 31 | 918; 467; 569 | | 773; 262; 263 |
| | **50 ms** | 1.90; 3.29; 1.97 | 34; 56; 22 | 83; 1,010; 70 | | 0; **1,864**; 0 |
| Those, two halls, 8 in flight | 0.6.0 | 5.86; 5.73; 4.67 | 21; 22; 17 | 24; 24; 19 | | 172; 232; 128 |
| | 5 ms | 9.86; 9.79; 10.7 | 24; 24; 27 | 33; 34; 35 | | |
| | **50 ms** | 10.6; 7.01; 10.4 | 30; 23; 28 | 62; 30; 45 | **15; 4; 2** | |

- **A flood's median is 0.70 to 0.89 of 0.6.0's,** and 0.65 to 0.81 with no timetable. Its cores are 1.06 to 1.10 of 0.6.0's.
- **A flood's long tail is now its first second alone.** The slowest write took 24 to 30 ms in that second against 16 to 23, and 5 to 9 ms later against 7 to 8. The timetable isn't the cause. The shared thread is our suspect, and we didn't try a flood without it.
- With the start at 5 ms, the first series had a long tail in every second. We infer that the flood's start set the timetable off, and that a loop without rests is too busy ever to leave it.
- The start at 50 ms mends the tick on large nodes, but not always on small ones ([2920](bugs/2920-timetable-starves-stations-with-a-window.md)). It costs a sudden flood a few writes ([2921](bugs/2921-a-sudden-flood-loses-writes.md)).

## Light loads: commit 36f43bcc

These ran on ten quiet cores of a busy machine, without LTO, and with the data in memory. Nothing was lost.

| load | a write's p50, 0.6.0 | new | also |
| --- | --- | --- | --- |
| A lone station | 0.49; 0.78; 0.76 | 0.63; 0.61; 0.64 | Its polls take the same. |
| Three screens beside writes | 0.88; 1.00; 0.92 | 0.46; 0.55; 0.56 | They get 6,000 to 6,700 polls a second against 4,200 to 4,700. |
| A normal hall whose stations wait for each reply | 1.50; 1.52; 1.54 | 1.13; 1.11; 1.14 | A poll's p99 is **3.9 against 1.8**. It takes 1.8 cores against 2.3 to 2.5. |
| A normal hall with both kinds of address | 1.49; 1.46; 1.35 | 1.03; 1.02; 1.16 | It takes 1.6 to 2.1 cores against 2.6 to 3.2. |
| A normal hall with flushes of 5 ms | 10.6; 10.2; 9.4 | 9.3; 9.8; 10.3 | The p99.9 is 21 to 24 in both. |
| TLS, to the write's reply | 2.00; 2.12; 1.96 | 1.61; 1.52; 1.60 | A request takes **263 to 268 µs of CPU against 221 to 258**. |
| A connection for each request, to the reply | 0.83; 0.76; 1.20 | **1.64; 1.62; 1.68** | The p99 and the CPU are the same. We didn't trace this. |

## What we would try next

Start the timetable soon where no core is idle and the backlog isn't a lost packet's, and never time a station whose window is full. Neither was small or sure enough for this release.
We didn't time the tools.
