# 2600: a folder that was restored with holes passed for a copy again

## Found by
A model that had written none of the code, in [a campaign of random faults](../check-of-the-new-path.md). The build from before the new request path has it too.

## How it showed
A node started on an old copy of its folder, made by `cp --sparse=always`, and caught up. Three seconds later the power failed, and a second node lost its disk. The first node called its folder a copy again, so the cell waited for `accept-loss`, although two disks were whole.

## Cause
A log file shows its reserve by having more blocks than its length needs. The node reused the copy's spare files, whose holes outweighed the reserve. If the log went on from a whole file into such a one, the stamp said for up to a second that the last file has a reserve. A power cut in that second looked like a restore.

## Fix
The reserve is allocated from the file's start, which fills its holes.

## Test
`a_file_with_holes_shows_its_reserve_like_any_other`. On real nodes, a power cut just as the log entered such a file showed the fault in five tries of five.

## Attempts
We first blamed the note of the run, as in [bug 2080](2080-caught-up-node-counts-as-a-copy.md). But 21 restores, each with a power cut up to 3 s later, showed nothing on either build. Their load was too light for the log to reach its second file.

Deleting files with holes in place of reusing them wasn't built. A file system that compresses might then reuse none.
