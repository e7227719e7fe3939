# 126: the steps after a tamper alarm make sound folders look tampered with

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The manual said to copy the three data folders and verify the copies. With the nodes running, all three copies were reported as cut or as lacking records.

## Cause
A copy of a running node's folder takes its log and its history at different moments. The manual didn't say to stop the node.

## Fix
The manual has the operator stop, copy and start one node at a time. And `verify` no longer calls such a copy tampered with. It says `NOT PROVED` and exits with 2 if
the log was open, every file is whole, and the only flaw is that the log, the tail or the growing segment is older than the rest. A file that is cut short or missing, a rewrite,
and a cut that a witness exposes still give 1.

## Test
`tests/audit/live_copies.rs`. `live_copy_looks_tampered` in `tools/faults/cases` shows the fault on commit 373e9f8, and passes now.
`a_copy_that_missed_a_new_segment_is_unproved` shows what is left, and is expected to fail.

## Cost
Someone who sets a killed node's log or tail back to an earlier state gets 2 instead of 1. By setting both back they always got 0.

## Attempts
Such a copy can't be made to pass, since it does lack records that it shows signed. No order of copying helps, since heads move ahead of the log while records move from the log into the history.
A copy that loses a whole file, because the node renamed or made it meanwhile, still gives 1. Its files are byte for byte those of a killed node's folder from which
somebody deleted that file, which must give 1, so no reader can tell the two apart.

## How it ended
A deleted file need not give 1. Under [the rule for verdicts](../missing-is-not-false.md) both folders are `NOT PROVED`, which is true of both.
`a_folder_that_lacks_any_one_file_of_records_is_unproved` failed before that, and replaces the expected failure.
