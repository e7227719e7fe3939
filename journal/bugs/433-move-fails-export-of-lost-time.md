# 433: after a loss and a move, an export of the lost time is not intact

## Found by
A model that tested the tools for operators, on real nodes.

## How it showed
A cell was restored from an archive that was older than an export, and then moved. With the new public files, `verify` and `tools/verify.py` called the untouched export `NOT INTACT`, and `log --plant` refused it.

## Cause
A node that has left may sign only the records before it left. That is counted in the present chain, which was shorter than the lost one.

## Fix
None. `qgate verify` now names the cause for an export, and the manual says when the public files from before the move may be used.

## Test
`an_export_of_lost_records_stays_intact_after_a_move` in `crates/qgate/tests/node/moves.rs` shows it, and is expected to fail.

## Cost
None.

## Attempts
The limit keeps a retired machine's key from signing new records. Lifting it for a chain that was given up would let that key invent any records of the lost time, since nothing that survives a loss says how long that chain was. The true export and such a forgery differ only in when they were signed, which neither the file nor the key folder shows.

The message first advised those earlier files. Another model showed that they also pass an export that two departed nodes had forged, so that advice was taken out.

## How it ended
The export still can't pass, but under [the rule for verdicts](../missing-is-not-false.md) it is `NOT PROVED`, which is true. The test is now `an_export_of_lost_records_is_only_unproved_after_a_move`.
