# Polls give way on starved nodes

## The problem
Nodes that other work kept off their cores lost [twice as many writes](levels.md#on-starved-cores) in rolling restarts as 0.6.0, and fewer polls. We suspected [deferred polls](deferred-polls.md), and the simulator bore that out.
It stopped each node at random for half of the time, in spells of up to 12 ms, during a rolling restart of 12 cells. Without polls that lost 0.6% of the writes, and with them 41%. With 0.6.0's way, which is to refuse polls while the loop is pressed, it lost 4%.

## The causes
1. **The quota of polls could not fall below one connection a turn.** It stood at one poll, yet 96% of the polls were served, since a connection's whole backlog goes on together.
2. **A write waited 27 ms for its own deferred polls of the same registers.** A starved node can't commit in what is left, so the write was dropped, and the poll was answered after all.
3. Leads and addresses came apart, which [has its own entry](whole-cells.md).

## The changes
- What a turn takes on beyond its quota comes off the next turns'. Under a quota of eight, a connection's polls count in full.
- A write waits for deferred polls for only 5 ms from when it's read. It then passes them, and they get no answer. A loop that keeps up lets them go on sooner, since polls with a write behind them go first.

| lost, % of writes; polls | before | the first alone | the second alone | both |
| --- | --- | --- | --- | --- |
| Stations poll other registers, and the nodes are far too slow | 85; 15 | 31; 46 | | |
| They poll what they write, on those nodes | 95; 18 | 89; 44 | | 31; 65 |
| The same on nodes a fifth faster | 48; 29 | 52; 43 | 9; 34 | 8 |
| Other registers, on nodes a half faster | 3.0; 3.5 | 3.1; 14 | | |
| Their own, on those nodes | 13; 12 | 13; 24 | | 1.3; 26 |

Each figure is from three seeds with six cells and spells of up to 8 ms. All but the 8 are from a prototype that counted the 5 ms from the write's arrival. So starved nodes again lose polls rather than writes, also where they needn't have, as the fourth row shows.

## What gained nothing
These ran on the first load, with polls of other registers. Runs differ by a few points, since one needless election changes much.

| option | writes lost, % |
| --- | --- |
| The first change | 8 to 12 |
| That, and a quota down to a twentieth of a poll | 10, with more than twice the polls lost |
| That, and a stall cuts the quota in proportion to its length | 10 |
| That, and no wait for deferred polls of other registers | 13 |
| No first change, and turns that read for three times as long when reads are late | 38 |
| No first change, and no refusal of writes | 19 |

Refusing polls still loses half as many writes, at the price of two thirds of the polls.
