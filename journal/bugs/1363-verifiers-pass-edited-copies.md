# 1363: the verifiers pass an edited export, and an archive with an invented end

## Found by
Two models that had written none of the product.

## How it showed
Both verifiers called an export `Intact` after 100 invented writes had been added at its end, or after `released` had been taken out of its first line. `tools/verify.py` also passed a write that was relabelled as `outcomes`. An archive could be given an invented end. None of this took a key.

## Cause
The checks asked whether the heads fit, and not whether anything lay outside them. An archive was allowed the same unsigned end as a crashed node's folder, though it has no voucher. The absence of an unsigned field was read as good news.

## Fix
An export must end at its longer head, and both verifiers refuse a false `kind`, a repeated field and an unknown one.
An archive must end at a true head. A full segment seldom does, so `archive` now adds the few records that lead to the next heads.
Every check of an export says that it can't show the absence of a release, a loss or a passed connection.

**One case is open.** Whoever has one node's key can still add up to 30 busy seconds to a lone copy, which passes. The verdict now says that those records rest on one node's word.

## Test
`no_edit_without_a_key_adds_or_hides_a_record` and `python_rejects_edits_without_a_key` in `tests/audit/forgeries.rs`. `an_end_that_was_invented_with_one_nodes_key_is_not_proved` is expected to fail.

## Cost
One small part for each archive run of a busy cell. An older archive that ends at a full segment is `NOT PROVED` until `archive` has run again, and so is one whose run was cut off before that part.

## Attempts
Having two nodes sign an export's first line was the plan. But an export from a folder or an archive can have no such signatures, and older ones must still verify. An editor would strip the signatures along with `released`, so the reader needs the same caution either way.

`NOT PROVED` for every end with one signature was weighed, and not built. A busy cell's nodes sign different lengths, so a sound archive, export or crashed folder nearly always has such an end. The fix that is left is to have two nodes sign the same length at each block, and to end archives there.
