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
