# 0.5.0 against the model gate and 0.4.0

These are three alternating runs of each gate, on an otherwise idle machine with 32 AMD EPYC cores. qgate was built by `cargo build --release`, without the package's profile.
The loads are those of [the manual](../docs/reference/performance.md). No target for capacity is met, and [the roofline](capacity.md) says what is left.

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
