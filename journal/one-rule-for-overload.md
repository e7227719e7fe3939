# One rule for overload

**Replaced.** [Deferring polls](deferred-polls.md) has replaced this rule for polls, and no connection is set aside any more.

## The problem

A node had two ways to shed requests, a cap for each port and a yield to the scheduler. None of them saw the time that a write spends waiting for a core,
so [on one core](several-loops.md#on-one-core) writes were lost while polls were still served. The simulator ran none of them.

All figures below are from short runs on a machine that was busy with other work. The same program varied twofold between runs, so we ran the options in shuffled pairs, and tuned in the simulator where we could.

## The rule

[A later change](capacity.md#the-rule) lets polls wait for longer.

A request is admitted only if its age, plus the time that writes now take, fits a share of the deadline. The share is 80% for a write and 20% for a poll.

- **The estimate is kept for each connection**, as a write's time divided by its place among those under way. It therefore rises with each admission, and doesn't wait for an answer.
  A modest station has one write under way and always fits, so hosts take turns without a count for each.
- **Polls go by the whole loop's estimate**, from the writes that had none ahead of them. One hot controller then costs the others no poll.
- **The rule needs evidence that lasts.** Either requests have waited to be read for a deadline, or the connection keeps losing writes to a queue. A slow disk, a hold or a failover gives neither.

## What we tried

A hall's three nodes shared one core, and got 7,000 writes and 28,000 polls a second.

| polls are refused when | writes lost | polls lost |
| --- | --- | --- |
| The old rules said so | 4 to 31% | 8 to 84% |
| Their connection has waited 6 ms to be read | 28 to 49% | 51 to 62% |
| It has waited 1 ms | 21 to 39% | 69 to 78% |
| **Its wait and the writes' time pass 12 ms** | 1.1 to 1.2% | 26 to 50% |

A yield, a short sleep after each turn, and asking for the flush last in the turn made no difference that we could see, so the loop does none of them.

We had guessed that refusing as we read was cheap enough to do without setting connections aside. It isn't, because each read makes the kernel send an acknowledgement.
These runs offered the core 130,000 writes a second, which is about nine times its best.

| connections are set aside | writes forwarded a second |
| --- | --- |
| Never | 2,200 to 6,300, and some were late, having waited in their stations |
| Once they have waited a third of the deadline | 4,300 to 8,000, with half of the time spent on reads that admitted nothing |
| **Also as soon as the rule refuses a write of theirs** | 11,500 to 18,600 |

The old rules forwarded 6,000 to 24,000 in the same runs. In the simulator, ten times the best rate gets 97% of the best through.

Shares of 70% and 25%, with connections set aside after 12 ms, refused writes after every stall of the machine. They lost 9% of a pipelined flood, where the chosen ones lost 1 to 5% and the old rules 13 to 15%.
A connection that overloads its controller must fit half the deadline. At 70%, three modest hosts beside it lost up to 3% of their writes.

## Gaps

[A later rule](crowded-machines.md) has replaced this one, and has polls give way sooner.

| µs between turns; between packets | half a hall on idle cores: p50, ms | twelve nodes on six cores: writes lost; p99.9, ms |
| --- | --- | --- |
| The old rule, about 320; 70 when idle and 800; 160 when crowded | 1.9 to 2.2 | up to 0.08%; 25 to 37 |
| 200; 0 | **1.4 to 1.6** | 4% |
| 400; 0 | 2.2 to 2.3 | |
| 500; 2,000 | | up to 0.05%; 26 to 36 |
| 1,000; 0 | | **none; 18 to 27** |
| 1,000; 2,000 | | up to 0.02%; 19 to 31 |
| 2,000; 0 | | none; 21 to 25, but the median was 7 to 9 ms and polls began to give way |

Turns of 200 µs cost an idle machine no more CPU that we could measure. So a turn now takes 200 µs, and grows to 1 ms with the wait for a core. The time of a flush no longer lengthens it.
Packets have no gap unless they are dear, and then have 1 to 2 ms. That gap has 0.2.0's factors again, since halving them is the suspect for the losses on two-core machines. We couldn't check it on such machines.

On an idle machine with 27 nodes and the plant's normal load, the gap then proved too short. It grew by ten times the wait for a core, and the nodes took 15 cores.
At forty times they take 12.1 to 12.4, and a hall's flood is unchanged. Fixed turns of 2 ms took 8.9 cores there and 12.4 for 150,000 writes, but the wait for a core
falls as turns lengthen, so this rule never gets that far. The machine's idle time might be better evidence.

## On two-core machines

The load was the flood of 44 cells, and the tunnel of their network took most of the CPU. Each row is one run of 20 s.

| on 12 nodes | writes lost | polls lost | p50, ms |
| --- | --- | --- | --- |
| The model gate; HAProxy | 1 write; none | none | 10.6; 2.7 |
| Release 0.2.0 | 0.56% | 0.09% | 16.8 |
| Polls must fit 25% of the deadline (3fb5160) | 0.73% | 0.8% | 15.4 |
| 20%, in two runs | 0.86 and 1.6% | 2.6 and 4.3% | 15.4 and 16.6 |
| 50% | 1.9% | 0.9% | 18.3 |
| **20%, and a read is late after 6 ms in place of 2.5** | 0.80% | 0.9% | 16.8 |
| Late reads are no evidence at all | 1.1% | 1.1% | 16.6 |
| Turns of 1 ms, with no gaps for packets or flushes | 2.3% | 2.4% | 14.6 |
| Turns of 2 ms, the same | 0.92% | 5.0% | 14.1 |

A write takes 13 ms there whatever the node does, so any run of short stalls refused every poll, and that saved no write. On one core, 50% lost 16 to 37% of the writes
where 20% lost 3 to 8%, so we raised the evidence and kept the share. The last 0.9% of polls isn't traced. Writes that give up their connection's polls are the suspect.

**On six nodes the rule is worse than 0.2.0's.** Three settings lost 54 to 59% of the writes and 61 to 94% of the polls, against 41% and 38%. The model lost 0.08%, and delivered 1% late.
Our guess is that a refusal saves no packet, since the node must still acknowledge the request.

## The caps that stay

A connection isn't read while 768 of its requests are open. The engine keeps its bounds on each cell's requests and each controller's queue, since relayed requests and closed connections pass no connection's cap.

## What isn't shown

The last runs met a machine at half its usual speed. One core then forwarded 8,100 to 12,400 of 14,000 writes a second, and 7,400 to 11,200 of 150,000, with none late.
After an overload of 2 s it lost 14% of the next second's writes, 0.3% of the second after that, and then none. With 6,000 writes and 24,000 polls it lost 14 to 20% of the writes
and about 90% of the polls, where the old rules lost 30 to 38% and 75%. The targets of 90% and 0.1% need an idle machine, and so does the pipelined flood of 500,000.
