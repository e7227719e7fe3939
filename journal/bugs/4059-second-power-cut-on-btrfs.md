# 4059: a second power cut on btrfs passes for a restore

## Found by
A model that cut the power of real file systems. 0.6.0 has it too.

## How it showed
A cut hit two nodes between their start's checkpoint and their first flush. They took their folders for copies, and the cells waited for `accept-loss`.

## Cause
A start renames old log files for reuse, and synced only their folder. Btrfs then loses the blocks beyond a file's end at a cut, and a log file without those counts as copied.

## Fix
Each log file is synced as it's made ready, even if it has its reserve already.

## Test
The case `second_power_cut_on_btrfs_passes_for_a_restore`. It aims at a window of some tens of milliseconds, so on a starved machine it may pass without the fix.

## Cost
One more sync for each 4 MiB of log, on the sealer's thread.

## Not fixed
The same row of the list of bugs had two more. A damaged earlier revision is never mended, and two million elections would carry a term into the next era. The swinging lead that could have made so many is [gone](4052-leader-on-a-slow-link-keeps-the-lead.md).
