# 1365: retired keys can forge a proof, and `verify` takes keys on a revoked administrator's word

## Found by
A model that read the manual and the journal.

## How it showed
The manual admitted both. It also warned that a changed archive could make honest nodes sign a proof without a write's later outcome.

## Cause
A proof has no date, and any key that a node ever had counted for it. `verify` took newer keys from revisions in the very folder that it was checking, whose owner can hide a revocation. `prove` passed over archived blocks by their scopes, which nobody has signed.

## Fix
A proof whose keys are both retired is `NOT PROVED`, in both verifiers.
`verify` tries the key folder's own keys first. If only a revision's keys make the copies pass, it says `NOT PROVED`, unless `--accept-revision` gives that revision's hash.
`prove` follows every link in the archive until 65,536 records after the write's final outcome, and demands two heads over that place.

## Test
`two_retired_keys_prove_no_record` and its twin for Python in `tests/audit/forgeries.rs`, and `old_files_verify_by_the_keys_of_later_revisions_that_their_administrator_signed`, which used to demand a pass. `a_false_index_in_the_archive_hides_no_outcome_from_a_proof` forges a scope.

## Cost
A proof must be made again once both of its keys are retired. Old key files can cost a second pass of `verify`. The proof of an offloaded write that stayed in doubt reads all later offloaded records.

## Attempts
Failing a proof with just one retired key was dropped: every replaced disk would end two thirds of a cell's proofs, and a forger would still need a key that is in use.
A pruned archive's `.start` is a proof too, and at first still counted with retired keys. It now needs [its note under a current key](../one-partys-word.md) (`two_retired_keys_vouch_for_no_prune`).
