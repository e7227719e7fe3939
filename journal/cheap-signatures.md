# What the store's signatures and sealing cost

[what-the-store-costs.md](what-the-store-costs.md) has later trials, and corrects the count of sleeps below.

## Problem
Signing and sealing took an eighth of a full node. Every flush waited for an Ed25519 signature, and each cell cost every node three signatures and two checks a second, however few writes it had.

## Method
Unless a line says otherwise, figures are the ms of CPU that one node's threads take in a second, from `/proc/PID/task/*/schedstat`, as medians of three alternating runs of 18 s on an idle AMD EPYC with 32 cores.
Builds had no LTO. Three plants ran side by side on one disk, with one loop for each node. The commit "Try prepared nonces, and put each of the store's changes behind a switch" has the script and every alternative.

| load | cells | writes and polls a second | the loop's own time |
| --- | --- | --- | --- |
| Many | 360 | 1,500 and none | 340 |
| Normal | 42 | 2,800 and 11,200 | 595 |
| Full | 126 | 49,800 and none, of which the nodes lost 14 to 26% under every variant | 970 |

## The roofline
| | what can't be avoided | before | now |
| --- | --- | --- | --- |
| A flush | A write, a flush, a wake-up and three sleeps: 160 µs on this virtual disk | 196 µs | 185 |
| A cell's heads, each second | Three appends and a few hashes: we put it at 20 µs | 255 µs | 54 |
| Sealing a write, at full load | Packing it once: 0.3 µs, by [the format's benchmark](history-format.md) | 2.8 µs | 2.6 |

Under `perf`, curve arithmetic was 30% of the flush thread, and nearly all of the threads that sign and check heads. The sealer's profile was flat.

## Heads
| | many | normal | full |
| --- | --- | --- | --- |
| Before | 91.8 | 12.2 | 55 |
| Only AWS-LC's signatures, and no file opened for each head | 69.3 | 8.7 | 36 |
| AWS-LC, and one signature over the Merkle root of 32 heads | 26.4 | 4.1 | 20 |
| All three (kept) | 19.4 | 2.9 | 14 |
| All three, with one tree for all cells | 18.9 | 2.8 | 17 |

The last column varied from 9 to 31 in the last three rows, since these threads also apply the log for the sealer when they get there first.

**One tree gains nothing over trees of 32,** and each stored head would carry nine hashes in place of five. A joint head takes 278 bytes where a plain one takes 117. In sealed history that is 0.1 bytes more for each record.
A busy cell's tail takes 0.5 KB more each second, which is 1% of what a normal hall writes. Fewer than four heads are signed one by one, so a small plant's heads look as they always did.

Signing less often was the option without a new format. It would have kept an export, the witness and `"signed": true` waiting for as much longer, so we didn't build it.

**Room for a proof of one record.** Such a proof needs a head that also signs the root of the cell's own tree. That can be a leaf with another label, in the same joint tree.
A path shows the hash of another cell's head. If that must be unguessable, the signer can begin the path with a random hash, which no reader could tell from a sibling.

## The signature of each batch
| | the flush thread, normal load | µs for which a commit waits | |
| --- | --- | --- | --- |
| ed25519-dalek | 93.1 | 35 | Before |
| AWS-LC, which TLS already brings | 87.7 | 23 | Kept |
| Nonces that another thread prepares, 128 at a time | 79.2, and 11.9 on that thread | 5 | Built, and removed |
| No signature at all | 76.6 | 0 | The most that a keyed hash could gain |

The second column is each row's excess over the last, for 475 flushes a second. The median write took 2.5 to 3.1 ms in all four, and no run could tell them apart.

**So the signature is still on the commit's path, though we set out to remove it.** These are the ways off it, and what each costs.

- **A keyed hash on each batch, and a signature now and then.** The last batches before a crash then rest on a secret. [The manual](../docs/changes.md#replacing-a-node) has a key replaced and a disk moved in the same breath, so that secret can be gone.
  The node could set those batches aside and count as damaged, but they may hold the only other copy of a committed record. If it believed them, anyone with an old copy of its folder could invent records.
  A secret that outlives the key helps only while the machine does. And `verify`, which has only public keys, could no longer vouch for the end of a crashed node's log. It would save 1.6% of a normal node's CPU.
- **Signing a batch while it is flushed, into the next.** The last batch has been acknowledged, so it has the same problem, and no CPU is saved.
- **Prepared nonces** keep every promise, since the result is an ordinary signature. They save 18 µs of 2,700, and take more CPU than AWS-LC.
  They would also be our own cryptography, in which one nonce that serves twice, as after a restored image of memory, gives the key away.

## The flusher's wake-ups and copies
A flush's bytes are copied three times before the disk and once after it. All of `memmove` was 2.5% of the flush thread, so we left them.
The thread sleeps 3.5 times for a flush: for the write, for the cache flush, and 1.5 times for the next batch. [Earlier trials](disk-path.md#the-cheapest-flush) found nothing that joins the first two and survives a frozen disk.

What is left is the number of flushes. A least gap of 1 ms changed nothing here, since this disk already gave under 550 a second. On a faster one a flood made 2,100 a second, for 165 ms of CPU.
By arithmetic that gap would halve those, and add a quarter of a millisecond to each write. That trades one missed target for another, so we left it.

## Sealing
| | full | many |
| --- | --- | --- |
| Before | 139 | 15.8 |
| AWS-LC's vouchers, and loading the next batch while one is taken apart | 140 | 16.0 |
| AWS-LC's vouchers, and zstd's level −20 for the pieces of a tail (kept) | 129 | 14.2 |
| All three | 127 | 14.4 |

**A wrong guess, for the second time.** Taking the log's entries apart is the sealer's largest single cost, at 9%, and we again blamed cache misses. Loading ahead gained nothing that three runs could show, so we removed it.

At full load a round cuts each cell's block several times, so about seven records in eight are packed, unpacked, hashed and packed again. Keeping them in memory would take 28 MB for 126 cells, and storing them raw would add a tenth to the disk's wear. We built neither.
Sealing is still eight times its roofline, and the largest cost of the store in a flood. It runs beside the loop, so it limits only a node of one core.
