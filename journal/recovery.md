# Coming back with a disk that may be old

## Problem
Raft assumes that a disk keeps what it flushed. P3 also has to survive one that was wiped, restored from a backup or rolled back with its virtual machine.
Such a disk passes every checksum, so its node could vote for a peer that lacks a record which that node once helped to commit.

## Options
| option | evidence | verdict |
| --- | --- | --- |
| Trust a disk that looks sound | The planted bug `trust-an-old-disk` fails the simulator's tests | No |
| Recover from one peer | The planted bug `recover-from-one-peer` fails them. That peer may be the one that lacks the record | No |
| Ask both peers in one round | The model loses a committed record in 18 steps. One peer answers, and the other still commits with an acknowledgement from the earlier life | No |
| Have both peers disown the earlier life, and only then ask | No breach in [the model](model-check.md), at bounds of up to 17.6 million states | Safe, but a crashed process could not rejoin while a peer is down |
| That, unless a memo in memory vouches that the disk is as this boot left it | The same. The model shows that the memo may vouch only once recovery has finished | Chosen |

A new plant, an empty disk, a torn tail and a power cut all take the same path, so the rare cases run the code that every first start does.

## What it costs
If one node is dead and another reboots, the cell refuses writes until an operator replaces the first or declares it lost. No rule can avoid that: the two that
are left can't know whether the rebooted disk is old. Declaring a node lost beside a rolled-back survivor loses records in the model, and that is two nodes lost.

## What we got wrong
- The design had peers keep a list of refused lives, which a late packet could poison. [Sessions](own-protocol.md#sessions-in-place-of-per-message-checks) replaced it.
- A replaced machine that woke up could lend its life to a rebooted node, and the two made a second quorum. The model leaves replaced machines out, and
  [the simulator](simulator.md#what-it-found) had missed it too. It was the engine's one real fork.
- "Recovered" began as a flag, which would have vouched for a cell that had been away for a boot. See [the memo](deadline-as-lease.md#the-memo-vouches-per-cell).
- An empty node at first copied and signed whatever history a peer gave it. It now wants a second node's signature. See [catch-up](sealing-and-catch-up.md).

Who leads afterwards, and how outcomes survive a change of leader, are in [deadline-as-lease.md](deadline-as-lease.md) and [failover-cost.md](failover-cost.md).

## When the memo calls a folder behind
A folder that is known to be old counts as a lost disk, so that two rollbacks can't lose records in silence. The memo first took any run that it didn't know for an older one.
That condemned a sound folder after a run on an empty one, or a run with another memo. Taking every such run for a mere reboot would have given up the protection.

The memo keeps, for each cell, the last run in which the node finished a recovery or was vouched for, since no other run has promised anything. A folder lists the runs that it
has been through, and is behind in a cell unless that run is among them. File numbers can't order runs, because an empty folder begins at 1 after a reboot. The promises are a second
mapped file, so that the memo of the last release still vouches across an upgrade.
