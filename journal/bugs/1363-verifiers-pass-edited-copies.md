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

Two nodes now seal an export's first line, and an archive's readers stop where two signatures do. [Sealed exports and signed ends](../sealed-exports.md) has the options.
An archive in which two nodes have signed nothing is no longer `Intact`. The test that edits every part found that, and that `tools/verify.py` checked no block's scope.

An export without a seal is now `NOT PROVED` without `--records-only`, and so is an end that only one of a cell's three folders has. [The options](../one-partys-word.md) say why fewer folders still pass.
That is an assumption. In one history a node is killed before its peers have signed its newest records. In the other, a thief writes the same bytes with its key.

## Test
`no_edit_without_a_key_adds_or_hides_a_record` and `python_rejects_edits_without_a_key` in `tests/audit/forgeries.rs`. `tests/audit/edits.rs` edits every part of an export, a proof and an archive for both verifiers.
`an_end_that_was_invented_with_one_nodes_key_is_not_proved` and `an_export_that_has_lost_its_seal_is_not_proved` were expected to fail. The first now gives `verify` three folders. `true_ends_fail_verify` checks sound ones on real nodes.

## Cost
One small part for each archive run of a busy cell. An older archive that ends at a full segment is `NOT PROVED` until `archive` has run again, and so is one whose run was cut off before that part.

## What the second fix broke
A model that tested it found that an idle cell's archive never got the second signature of its last records, which stayed hidden. `archive` now adds those heads in a file of their own (`an_idle_cells_archive_gets_the_second_signature_of_its_end`).
It also found a sound folder `NOT PROVED` for good after a move, so the rule on lone folders was undone.
A third model found that `tools/verify.py` failed every sealed export of a plant with revisions, since it hashed the `0x` before the revision's hash. The test's export had no revision, and has one now.
It also found that nothing reported damage to a file of late heads, so readers lost the archive's last records in silence. Such a file is written with two heads, and both verifiers and `archive` now fail if it has fewer (`damage_to_that_signature_is_reported` and `python_reports_that_damage`). The operator deletes it, and the next run writes it again.
