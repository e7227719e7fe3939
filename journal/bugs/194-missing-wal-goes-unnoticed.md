# 194: A missing log file can go unnoticed

## Found by
A model that had written none of the product, as it tried the fixes for operators.

## How it showed
One node lost the `.wal` files written since its last start, and another lost its disk. Confirmed writes that were not yet signed vanished, and no
loss was noted.

## Cause
The folder had no evidence that a log file had been made. A checkpoint at the start of a file looked the same before the file existed, after a clean
stop, and after its loss. The file after the last batch could go missing unnoticed too, if no later one was left to show a gap.

## Fix
A start makes the first two files, and then writes a checkpoint that says so. A clean stop takes that back before it removes them. The flush thread
gets a file only once the next exists. So while the checkpoint says that there are files, the file in which the replay ends and its successor must
both have their full size, or the log is damaged.

## Test
`a_log_that_has_lost_its_newest_files_is_damage_however_many_are_left` in the store, and the case `missing_log_loses_writes` on real processes. Both
failed without the fix, and pass with it.

## Cost
A start writes the checkpoint twice and fills 4 MiB more. A log keeps one more spare file. The checkpoint has one more byte, within format 4. Deleting
an unused spare now counts as damage, which costs a recovery.

## Attempts
Making the file before the first checkpoint needs no flag at start. But old files can be reused only after that checkpoint, so a node on a full disk
could no longer start. My first case on real processes failed its own control: it counted only `forwarded` writes, and the kill had left the write in
doubt.

The control of `missing_log_loses_writes` now and then took no write for 60 s, which 0.6.0 listed as an unexplained stop. It was a fault of the test. That stopped node a first, so a often missed records, and fetched and flushed them in its next run.
The test then put an older `history` back, which no power cut does. Two disks had so lost flushed records, and the cell rightly waited for `accept-loss`.
It stuck in 18 of 48 runs as it was, in 16 of 16 if node a was made to miss a write, and in none of 48 if node a was stopped last or got a true power cut. The case now stops node a last.
