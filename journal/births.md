# When a cell may begin its chain

## Problem
A cell counted as new whenever nothing said otherwise. Three emptied disks, a roster from 0.3.0, `init --forget` with the old nodes stopped, and a key
folder from a backup each began a second chain in silence (bugs 15, 171, 10 and 135). Yet `qgate run` alone must start a new plant.

## The rule
A chain begins by itself only if some node's roster says that the cell is new, and none of the three knows better. Otherwise it takes `accept-loss`, which the chain notes.

- **Being new is written down.** A roster says so as it first admits the cell, and no longer once it knows of a run. A roster that says nothing permits nothing.
- **It is used up where it was given.** The first leader stands only after it has added a line to `NODE.ran` in its key folder. The others add theirs at the same moment.
  Every status carries what its sender knows, so one mark holds back all three. Marks also record moves.
- **A doubt names who can settle it.** Where `init` can't rule out an earlier chain, it lists the nodes that would know. The cell's own nodes ask them over the peer port.
- **Better evidence wins a merge.** A run beats a forgetting, a later forgetting beats the rest, and a cell that may have run beats one that is new.
  So a cell that was wrongly given other nodes turns into a pending move. Its old nodes [ask the new ones](bugs/327-given-up-chain-taken-up-again.md) whether it has begun again there.
  A loss that is accepted in place of settling a doubt counts as a forgetting.

A node marks once it and one peer are full members. An earlier mark would count against the birth itself, if the power failed in between.

## Options
| option | why not |
| --- | --- |
| A permission that expires | It guesses. Halls are commissioned months after the first `init`, and renewing it would reopen the hole. |
| A mark in the boot memo | A reboot erases it, and disks are changed with the power off. |
| A mark as the node opens the cell | A trial start on a scratch folder would make a new cell report a loss. |
| A whole roster in the key folder | Replacing a file needs the right to write to the folder, which has the other nodes' public keys. The unit grants one file. |
| Begin at once, and note a loss | The disks may only be unmounted, and then nothing is lost yet. |
| Record 0 names the birth | Record 1 already has its time, so two chains never pass for each other. A name stops no second birth. |
| `init` refuses while it is in doubt | A plant file is often edited and checked many times before any node exists. |

## The consent
Three machines that are installed afresh from bundles of before the first run have the same bytes as on their first day. Any program that began a chain then begins one now, so only a party that remembers can tell the two apart.
That is the key folder which planned the cell. It has one consent, and gives it away ([bug 1330](bugs/1330-old-bundles-begin-a-second-chain.md)).

| option | why not |
| --- | --- |
| Begin once all three nodes are up, as 0.5.0 did | It is the bug. |
| A consent in the bundle that expires | It misses a reinstall on the first day, and strands a hall that is built months later. |
| A command of its own | It stops every script that follows the steps for commissioning, whose next command is `status`. |
| A list of spent consents | Every folder without that list consents: a backup, a revision's files, or one of 0.5.0. |
| A plain list of unspent ones | A backup still has them. |
| No exception for nodes that run from the key folder | The demo would need a further step, and so would each container of an image that has one. Their marks lie in that same folder, so only a copy of the whole plant from before its first start begins again. |
