# How often to seal, and how to copy history without hurting writes

All figures come from the `load` and `long_history` examples on a 32-core virtual machine that was busy
with other work (load average 40 to 110). Trust the ratios.

## The size of a round
The engine and the sealer both hold every unsealed record, and a node with 42 cells has 64 MiB. Each
round costs a flush or more for each cell. At 16,600 writes a second, three alternating runs:

| a round after | most records unsealed | the store's peak memory | the store's threads, share of a core |
| --- | --- | --- | --- |
| 4 MiB of records (a6ce8bd) | 64,000 | 20-21 MiB | 25, 27, 36% |
| 2 MiB (kept) | 36,000 | 14-15 MiB | 28, 35, 31% |

Most of that CPU is the flush thread's, and follows the number of flushes. Whole nodes peaked at 55-62 MiB
with the larger rounds and a start-up that read all live log files at once. With the smaller rounds and a
start-up that holds two files, they peak at 47-50 MiB. Both are at 5,500 writes a second.

The first draft took the checkpoint at the end of a round, when the cells sealed first have filled up
again. It's now a copy taken at the start, less what was sealed, so it stays small.

## A wrong guess: one thread is enough
We expected rounds to grow until one thread kept up, as batches do. But the cost is mostly per record:
at 300,000 writes a second the sealer took 79% of a core. At 500,000 it fell behind without limit, to
1 GB in ten seconds, and the next start took 9.4 s.

Now another thread joins for each 4 MiB that is waiting, and flushes wait once 64 MiB of log follow the
checkpoint. With helpers, 500,000 writes a second took 237 MB, and the next start 0.09 s. Offered
1,500,000, the store took 570,000, in 263 MB, and started in 0.39 s.

The first bound was on the growth of one file, waiting for a spare. Its test failed, with more log than
the bound should have allowed: each new spare renewed the allowance. The bound now counts bytes since
the checkpoint.

A record is packed twice when a round ends inside a block, once as a piece and once in the whole block.
That is the next saving to make.

## Catch-up
Blocks travel as they are stored, and the receiver recomputes every link at low priority.
To keep bulk data from queueing in front of live packets, we fixed the sender's socket buffer at 64 KiB.
On loopback that is a single segment. The receiver sat in `read` two thirds of the time, and 10 million
writes didn't arrive within a 25 s run. With room for at least four segments it's bound by the CPU, and
they took 14 to 17 s.

That was on one thread (6facdd7), of which about two thirds went on rebuilding records and their links.
That needs no state, so up to four blocks are now checked at once. Under a third of a flood on eight busy
cores the gain was lost in the noise, and we nearly dropped it. At 500 writes a second, in alternating runs,
10 million writes took 13.9 and 14.0 s on one thread, and 7.1 and 9.1 s with the checkers.

100 million writes (3.2 GB) took 154 s on cores shared with other work, and outlasted the 230 s and 240 s
of two earlier runs there. A killed node was up again in 0.27-0.29 s with either chain. That catch-up
drops no write in a hall's flood is not shown: the machine dropped writes without any catch-up too. Of
several runs at a third of a flood, one lost none while it caught up, and at 500 writes a second none did.

We suspected something worse than linear in those 154 s, and there is nothing. With `long_history` in memory-backed
storage, two cells, a light load and eight nearly idle cores:

| writes | seconds, two runs | CPU seconds of the whole run | the same, before blocks were held for a signature |
| --- | --- | --- | --- |
| 10 million | 3.4 and 5.5 | 12 and 14 | 5.6 and 5.6 s; 16 and 15 |
| 30 million | 10.6 and 11.1 | 35 and 37 | 10.5 and 11.0 s; 32 and 35 |
| 100 million | 31.8 | 97 | 32.3 s; 94 |

The times near 5.5 s include waiting for the load to end. The node peaked at 22-25 MiB in each. Catch-up gives way to
all other work: with a busy loop on each of the eight cores, 10 million took 38.6 s.

A test that asked again right after a catch-up ended hung now and then. The notice went out before the
job left the queue, so the new request passed for a repeat.

## What to demand of a copy
Catch-up first checked only links, and dropped a head that didn't match. But a node signs whatever its history holds. So the owner of
one node could rewrite its chain, wait for a peer to lose its disk, and have two signatures on the forgery. A test showed the copy going in.

History is never cut back, so the check has to come before the install. These were weighed by reasoning:

| option | why not, or why |
| --- | --- |
| Refuse a head that contradicts the records | The forger deletes those heads |
| Always ask the third node | A lagging node must catch up while the third is dead |
| Check only the blocks' headers against a trusted hash | A forged block is in before the next one's lie is found |
| Hold blocks until another node's head covers them; ask the third node where none does; take the rest only if `verify` would (kept) | Nearly every block has such a head, so two are held at a time, and the cost is lost in the noise above |

Two things had to be added. A rewritten third node could veto a true copy, so it's also asked about the part that is already vouched for,
and ignored if it differs there. And a node's newest head replaces its others in the block while it's still ahead of the sealed history, which would
leave hours of a quiet cell unsigned. So the source seals before it serves its last segment.

With the third node down, a forger who has the source's key can still pass off up to 30 busy seconds at the end, as with `verify`. A leader's live records are trusted, as in Raft.
In 80 wipes, rollbacks, kills and partitions of 2.5 s, at 16,000 writes a second in one cell and with archivers running, the checker found nothing, and we saw no copy refused.

## Signatures are asked for, not sent
If each node sent its heads, the receiver would have to hold those that are ahead of it, and the sender
to remember who has what, across wipes. Instead a node asks each peer to sign the length that it has
committed itself, and the peer signs that or its own shorter length. The answer can always be checked at
once, and a wiped node asks by itself. The request names no hash, so a peer can't be talked into signing one.

## The end that only one node has signed
Two nodes commit a record, and one of them dies before it signs. The third, which lagged, must take the record on the survivor's word, or one dead node stops the cell.
A forger with the survivor's key can present just the same files, and can send the records as a live leader instead. So no rule at the receiver can refuse the one and take the other.

What is left is [a check at the source](own-signatures.md), which stops anyone who lacks that key.
