# 1340: an old key folder revokes too little

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A second administrator replaced the shared token, retired a node's key or revoked a token, and `apply` succeeded. The stolen signer, key or token went on working.

## Cause
Each command ended only what its own folder listed. `apply` then merged in the newer ones as valid.

## Fix
The commands ask the nodes first, and note whose credentials they meant. `apply` stops if the newest revision has one that they didn't see. A signer ends with its `admin.token`. [The design](../revision-format-2.md) has the rules.

## Test
The first three tests in `crates/qgate/tests/node/administrators/mod.rs`, and the seeded one beside them, were seen to fail on the program of 0.5.0, and to pass with the fix.

## Cost
`key retire` waits for the nodes. A revocation that was made out of their reach may have to be run again.

## Attempts
At first `apply` ended the unseen credential. A second model showed that a revocation which had waited then ended a token that was granted after it.

Another found that a waiting `key retire` then blocked its folder for good once the kept key had been retired too, so such an entry is now dropped. `token list` also called the unseen token revoked.
