# 69: a moment without DNS shuts a cell, and a silent name server blocks the node

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With the name server down for 2 s at a start, reload or release, a cell with a source address took no write until the
next reload. With it silent, a start took 10 s for each name, `release` and `SIGTERM` waited as long, and one open
console hung `/health`.

## Cause
Five places looked names up, each for itself. The supervisor did so in turn, on its own thread, and the addresses kept
what they had found, or not found, for good. The admin port's look-ups shared 16 threads with its snapshots.

## Fix
The new crate `names` is the process's one book of names. Up to 32 threads of its own do the look-ups, and everything
else reads the last answer without waiting. An answer stands until there is a newer one. A name is looked up again every
3 s, and each second while it fails or its address doesn't answer.
The addresses work their plan out again whenever a name changes, so the ban on forwarding follows it too. A floating
address whose controller's name is unknown is not taken, since it may be that controller's own.

## Test
The two tests of `crates/qgate/tests/field/names.rs`, and the unit test of `names`.

## Cost
A start waits up to 0.5 s for all names together, so that it can still refuse a fence that can't be raised. A reload
doesn't wait, so a new name whose fence can't be raised shows in `status` and doesn't refuse the reload. The admin
client now tries one address of a name, as peers always have.

## Attempts
Looking the names up again in the survey would have cured the lasting outage, but that thread holds a lock that reloads
and releases wait for.
