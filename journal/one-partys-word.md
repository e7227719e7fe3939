# One party's word in `verify` and `archive`

## Problem
Four things passed on the word of one party: an export without its seal, a folder's end that one key had signed ([1363](bugs/1363-verifiers-pass-edited-copies.md)), a prune that two retired keys vouched for ([1365](bugs/1365-retired-and-borrowed-keys-pass.md)),
and a lost machine's records in an archive ([1332](bugs/1332-abandoned-records-come-back.md)). Each has an honest twin with the same bytes. So the question is what further evidence exists, and who must speak up where there is none.

## Options
| question | option | verdict |
| --- | --- | --- |
| An export without a seal | **`NOT PROVED`, unless the reader gives `--records-only`** | Chosen. The reader knows whether a sealed one was asked for. |
| A folder's end | `NOT PROVED` for any forwarded write with one signature, after a wait of 4 s for a running node | No, though it was the plan. A node that is killed under load leaves just that, and scripts are promised that a copy whose newest records aren't signed yet is intact. It had been [built and undone](sealed-exports.md) for the same reason. |
| | **Look in the other folders' signed logs, and fail if all three are given and no second one has the end** | Chosen. A committed record is in two logs before any head exists, so this needs no wait, and covers records of every kind. |
| | Fail with two folders | No. The record may be on the third node, and the second merely lags. |
| | Ask the running peers | No. `verify` needs only public keys, and works offline. |
| A prune by retired keys | `NOT PROVED` | No. Nobody could prove an old prune again, so two replaced keys would fail every pruned archive. |
| | **It counts beside its note, under one current key** | Chosen. The note always lies after the starting point. A node deletes its own copy only if its own chain has the note. |
| An archive | Refuse every run without a quorum | No. A removed cell's last run would fail each hour. |
| | **Refuse a run that would lengthen it, unless a person gives `--without-quorum`** | Chosen. It holds for an empty place too, since that is what an operator makes after an accepted loss. |

A running node commits while its peers' folders are read. So if the first reading shows no second word, `verify` reads the folders again, when all that was committed at the first must be in two of them.

## Measured
In `true_ends_fail_verify` a station writes without a pause, and all three nodes are killed five times. Each folder alone passed, and the three together had two nodes' word for every record, while they ran and afterwards. 0.6.0 left the newest records to one node's word.

## What remains
A folder that is checked without both others can have up to 30 busy seconds invented with its node's key. A killed node's sound folder has the same bytes. The verdict says how far two signatures reach, and asks for the other folders.

## Cost
Three sound copies of running nodes' folders are `NOT PROVED` if they were taken one after another ([bug 2220](bugs/2220-staggered-copies-are-not-proved.md)).
Exports from folders, from archives and of versions up to 0.5.0 need `--records-only`. A last survivor and three full disks need `--without-quorum`, and the timer fails with 2 while its cell has no quorum.
Three folders are `NOT PROVED` if the only other copy of one's end was on a disk that has since been replaced, until the nodes have run. So is a pruned archive whose note a restore has lost, once both keys of its starting point are retired, until the next prune.
