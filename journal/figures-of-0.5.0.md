# 0.5.0 against the model gate and 0.4.0

These are three alternating runs of each gate, on an otherwise idle machine with 32 AMD EPYC cores. qgate was built by `cargo build --release`, without the package's profile.
The loads are those of [the manual](../docs/reference/performance.md). Most targets are missed, and [the roofline](capacity.md) says what is left.

## Commit 08e31002

Version 0.4.0 is commit ba558648. Answers were checked, with no finding against either version, and logs were not.
The host took 0.13, 0.61 and 0.19 cores away, on average, in the three rounds. In the second flood on 27 nodes even the model missed the deadline.

| load | figure | 08e31002 | the model | 0.4.0 |
| --- | --- | --- | --- | --- |
| A hall's flood | Median, ms | 1.67; 1.73; 1.66 | 1.25; 1.17; 1.29 | 1.68; 1.64; 1.61 |
| | 99.9th percentile, ms | 10.4; 9.0; 10.9 | 8.5; 5.6; 6.7 | 11.2; 15.0; 10.2 |
| | Cores | 5.58; 5.63; 5.55 | 4.03; 3.73; 4.01 | 5.65; 5.62; 5.55 |
| | Lost | none | none | 0.028% of one run's polls |
| A hall's normal load | Median, ms | 1.88; 1.91; 1.90 | 0.84; 0.84; 0.91 | 1.92; 1.93; 2.04 |
| | 99.9th percentile, ms | 4.5; 4.4; 4.5 | 4.9; 4.6; 5.5 | 5.2; 4.9; 5.3 |
| | Cores | 2.58; 2.67; 2.65 | 1.49; 1.55; 1.64 | 2.71; 2.76; 2.92 |
| | Lost | none | none | none |
| 150,000 writes on 27 nodes | Median, ms | 12.6; 14.3; 18.4 | 3.2; 6.7; 3.2 | 9.9; 34; 9.3 |
| | Cores | 12.2; 14.5; 14.7 | 8.89; 9.85; 9.59 | 14.9; 14.3; 15.6 |
| | Writes lost, % | 0.013; 0.018; 0.155 | 0; 0.62; 0.011 | 0.90; 34; 1.5 |
| The plant's normal load | Median, ms | 11.1; 12.5; 11.5 | 2.6; 2.8; 2.7 | 6.9; 7.6; 7.5 |
| | Cores | 8.40; 9.48; 9.15 | 7.33; 7.45; 7.64 | 10.0; 11.7; 11.7 |
| | Writes lost, % | 0.018; 0; 0.0016 | 0; 0; 0.091 | 0.42; 0.043; 0.14 |
| | Polls lost, % | none | none | 0.98; 0.40; 0.38 |
| Three nodes of two cores | Halls carried | 2; 1; 1 | 2.5; 2.5; 2.5 | 1.5; 1; under 1 |

### The targets

Each is judged on the median run. A ratio is to the model.

| figure | result | target | |
| --- | --- | --- | --- |
| A hall's flood: median | 1.34 | 1.25 | missed |
| Its 99.9th percentile | 1.55 | 1.5 | missed |
| Its cores | 1.39 | 1.25 | missed |
| A normal hall: cores | 1.71 | 1.25 | missed |
| A hall's losses, at both loads | none | none | **met** |
| 150,000 writes: cores | 1.51 | 1.25 | missed |
| Those lost | 0.018% | 0.01% | missed, but see below |
| The plant's normal load: cores | 1.23 | 1.25 | **met,** though one round had 1.27 |
| Its writes lost | 0.0016% | 0.01% | **met,** though one run lost 0.018% |
| Halls carried | 0.40 | at least 0.7 | missed |

The comparison allows the model's own loss on top of the 0.01%, which makes 0.021% and passes the flood. We don't count that, since the model usually loses nothing.
[Five runs on a calmer host](writes-lost-on-27-nodes.md#a-second-measurement) had a median of 0.007%.

### Halls on nodes of two cores

A load counts as carried if at most 0.01% of its writes and of its polls are lost. A climb ends after two misses in a row.

| halls | median, ms | writes lost, % | polls lost, % | polls lost by 0.4.0, % |
| --- | --- | --- | --- | --- |
| 1 | 2.0; 3.5; 2.4 | none | none | 0; 0; 0.015 |
| 1.5 | 2.7; 5.2; 7.4 | none | 0; 0.059; 0.10 | 0; 0.036; 0.14 |
| 2 | 5.0; 6.6; 7.3 | 0; 0.098; 0.004 | 0; 1.8; 2.2 | 0.33; 0.54; not run |
| 2.5, in one run | 6.8 | none | 0.94 | 23 |
| 3, in one run | 10.9 | 0.13 | 9.5 | not run |

The share of 0.40 is below the 0.60 of 8c172728, and the [0.57 to 0.67](capacity.md#against-the-target) of 05fe47be. Version 0.4.0 also carried less than it did beside 05fe47be, so we suspect the machine.
That is unproved: the host took under 0.1 cores in these climbs, and we didn't run those commits in turn with this one.

### An upgrade under load

One cell went from ba558648 to 8d664524 by the changelog's steps, once in each way. Its nodes ran on loopback, built without LTO, and shared one plant file. It had no feed, witness or addresses of its own.
A station on each node wrote numbered values throughout, also during the reload and a first `qgate apply`.

| the nodes restart | confirmed writes | missing from any node's chain | longest time without a confirmed write |
| --- | --- | --- | --- |
| Together | 5,734 | none | 0.27 s |
| One at a time, 3 s apart | 8,776 | none | 1.28 s |

The controller got exactly the chain's forwarded writes, in its order, and `qgate verify` found all three copies intact. One at a time, eight more writes were logged as dropped.

## Commit 8c172728

| load | figure | 8c172728 | the model | 0.4.0 |
| --- | --- | --- | --- | --- |
| A hall's flood | Median, ms | 1.61; 1.69; 1.69 | 1.18-1.25 | 1.57-1.67 |
| | 99.9th percentile, ms | 7.0; 8.4; 10.3 | 4.6-6.9 | 9.0-12 |
| | Cores | 5.3-5.5 | 3.7-3.9 | 5.4-5.6 |
| A hall's normal load | Median, ms | 1.78-1.87 | 0.88-0.90 | 1.9-2.0 |
| | Cores | 2.3-2.6 | 1.56-1.58 | 2.7-2.9 |
| 150,000 writes on 27 nodes | Cores | 14.7-14.8 | 8.7-8.9 | 14.9-15 |
| | Writes lost, % | 0.37; 2.45; 0.48 | 0-0.002 | 1.5; 0.97; 1.8 |
| The plant's normal load | Cores | 10.0-10.2 | 7.6 | 10.3-11 |
| | Writes lost, % | 0.02; 0.3; 0.86 | none | 0.06-0.68 |
| | Polls lost, % | 0.3; 0.7; 1.9 | none | 0.07-1.3 |

The hall lost nothing. Three nodes of two cores carried 1.5 halls where the model carried 2.5, which is a share of 0.60 against a target of 0.7.

| halls | median, ms | writes lost, % | polls lost, % |
| --- | --- | --- | --- |
| 1.5 | 2.5-3.7 | none | none |
| 2 | 5.2-6.7 | 0-0.007 | 0.04-0.23 |
| 2.5 | 6.0-12.2 | 0-0.04 | 0.9-11 |

## What the new features cost

| feature | commit | result |
| --- | --- | --- |
| 50,000 rules in a hall's flood | dd27fda1, without LTO | Six pairs of runs took 0.98 to 1.05 times the cores, with a median of about 1.015. The three nodes took 210 MiB more in all, and lost no write. |
| Over 7,000 attempts a second at a passed port | | Six runs lost no write. |
| Downloads and uploads through a passed port | | Nine runs lost no write. One run without either lost 0.035%. |
| `apply` on 300 nodes with 100 cells | 7f631412 | Three runs took 2.5 to 4.1 s, and each lost none of 29,899 writes. In one, 317 got no answer. |
| The same with 380 cells | 7f631412 | That overloaded the one machine: the stations sent late, and two of three runs missed over 0.1% of their writes. On a busy machine, `apply` took 11.6 to 13.6 s. |
