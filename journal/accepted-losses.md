# What a chain may say after a loss

## Writes logged as dropped that the controller had received

Two disks were destroyed and an operator accepted the loss. The third node still held its stations' pending writes, and proposed
them again. They were past their deadline, so they were logged as `dropped`, though lost records had forwarded them.

A node can't know what a lost record did. So once a loss is possible, each pending write that has gone to any leader is logged as
`in_doubt`, and so is each uncommitted write that this node knew to be dropped. We first thought that a boot memo's word should stand.
It can't: the memo says that one record wasn't sent, and the same write may have had another record. Four of the simulator's seeds
showed this as a failed check, and that check now allows doubt for an undelivered write in a chain that notes a loss.

## A survivor on an old copy

`status` advised starting a node on a copy of its data folder, and then `declare-lost`. An old copy looks whole, and only the lost
node could expose it, so 25 committed writes went without a trace.

Marking a folder with its machine's identity would catch a copy on another machine, but not a restored snapshot on the same one.
The rule is therefore the boot memo's: a survivor that is recovering can't be vouched for, and needs `--accept-loss`.
A plain reboot now leaves a note of a possible loss that didn't happen. That is the honest price, and replacing the dead node avoids it.

## A loss that the chain never showed

Four seeds in a million left writes `in_doubt` in a chain with no note of a loss. The note waited for a quorum in the memory of the node that the
operator had told, and that node was killed first. Its peers had already heard of the loss, and doubted their writes.
The same gap was worse than vague: a power cut just after the recovery lost committed records with no trace, as a scripted test then showed.

| option | verdict |
| --- | --- |
| Every node that hears of the loss proposes a note | A power cut of all three still loses them, and a node's doubts travel ahead of its note |
| The ballot owes a note until the log has any such note | A note from an earlier loss would pay that debt, and indexes can't be compared across a loss |
| The ballot owes a note until the node's leader has committed one in its own term | Chosen. No record can be lost within one leader's term |

The debt is flushed no later than the recovery that makes the loss real, and spreads by status. A leader that owes the note logs it before any outcome.
The chain may then have two notes of one loss, the leader's and the operator's. The checker is unchanged.

## A lost disk that comes back

Raft orders logs by term and length, which works only while terms never repeat. After an accepted loss they went on from the survivor's, so the abandoned chain
often had the higher one, and its node won the next election.

| option | verdict |
| --- | --- |
| Refuse a node that was declared lost | An old folder can come back without any declaration, and the declaration may have been lost with a disk |
| Compare hashes in every recovery | It finds the contradiction, but when all three recover together it doesn't say which chain is the cell's |
| Add a constant to the term | Two restores from one archive reach the same terms |
| Take the term's upper bits, its era, from the clock whenever a note of a loss is owed | Chosen. It decides every election and recovery, unless the clock has gone back |
| Compare hashes if both peers are full members | Chosen too. It needs no clock, and covers losses that an older release accepted |

The era also tells a node that was away that it has missed a loss, so that it doubts the writes that it had proposed.
A halted node answers its peers' recoveries as an empty disk would. When it gave no answer, one reboot beside it stopped the cell.

The halted node doesn't give up its chain by itself, since tampering looks the same from inside, and its records may exist nowhere else.
