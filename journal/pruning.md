# Pruning an archive

## Problem
Nothing could ever be deleted. A plant that keeps 400 days had to delete old files by hand, and `verify` then said NOT PROVED for good, as it should: it couldn't tell retention from a cover-up. Searches and states failed at the first missing segment.

## Options
Only the last was built.

| what excuses the missing records | against it |
| --- | --- |
| A flag for `verify` | Whoever deletes the files passes the flag too. |
| A file that an administrator signs | One key could then erase history without a trace in the chain, the feed or the witness. The second verifier would have to learn the line of administrators. |
| A note in the chain, which `verify` looks for | The note reaches the archive up to 13 hours later, so a pruned archive would fail until then, or pruning would take two runs. Every reader would have to search for it before it knew where the archive begins. |
| That note, with a [proof](proof-of-one-record.md) of it as the file `FIRST.start` | It takes two running nodes, so a cell that has left the plant can't be pruned. |

Both verifiers could check proofs already, so the starting point needed no new signature or format. The note has the first index that is kept and the hash before it, so it fits one chain at one place.

## What must not go wrong
- **A false starting point must hide nothing.** Readers without keys go by file names. So the file only explains segments that are missing, and those that are there are read all the same. `prune` and `archive` check its signatures before they delete anything on its word.
- **A setpoint that was written once, years ago, must stay known.** The [outline](outlines-states-and-lots.md) with the values at the new start is stored and read back first, and fetched from a node if the archive lacks it. Without it nothing is deleted. That file is no longer a cache: it can't be worked out again, and only one node's signature vouches for it. A version that changes the outlines' format must still read it.
- **One wrong clock must not empty the archive.** The command picks the segments by its own clock, and the node that takes the note checks their age by its own.
- **Pruned records must not come back.** A node that keeps more days than the archive would have copied them again in its next run. It now leaves them out, and with `--keep-days` deletes its own if they lead to the noted hash.
- **A run may be cut short.** The order is values, note, starting point, and then the files from the oldest on. The archive verifies after each step, and the next run finishes the deletion.

The last full segment always stays, because a restore and the archiver's comparison go on from it.

## Wrong guesses
We first had a node with a new disk replay the segment before its own first. After pruning, that segment may be the one that is gone, so it now takes the archive's outline as it is.

## What remains
Objects in cold storage can't be pruned until they are restored, since a segment's times are in the segment. A bucket with versions keeps what is deleted until its own rule expires it.
