# 4071: an administrator keeps her rights after her token has ended

## Found by
A model that tested tokens and the admin port, on real processes. 0.6.0 has it too.

## How it showed
An expired administrator set her clock back, signed a revision, and all three nodes took it from one bundle. A token that was renamed `read` worked, and no command listed or ended it. A revision with the number 2⁶⁴ − 1 made every later one a rival. `--expires 18:00:00` meant in 18 hours.

## Cause
A node believed what the signer wrote: the date, the number and the list of tokens. Only the signer's own program checked those.

## Fix
[The decision](../revisions-need-witnesses.md) has the reasons.
- A signer, and each signer of a step, must be an administrator at the node's present time. Only two other nodes, or the node's own chain, can stand in for that. `apply` judges what it inherits by the same rule, and revokes expired administrators.
- A number may exceed what it follows by 2²⁰ at most, and the parent must be among those.
- Reading a list of tokens ends each entry that no command could end, and each that shares a secret with an ended one. A revision may not add a second `admin.signer`.
- A step that the node has passed no longer counts, since it could bring back a token that a later list had left out.
- A running node checks that a revision gives no station's certificate back, which only `apply` did. The admin port goes by the cell's time.
- A span has no colon, and `token new` prints the time.

## Test
The cases `expired_administrator_signs_a_revision`, `revoked_administrator_keeps_a_hidden_token` and, for healthy use, `node_catches_up_after_its_signer_expires`. The tests in `revision/claims.rs` and `commands/token.rs`, and a row of `a_bad_revision_is_refused_with_its_cause`.

## Cost
A revision that reached only one node before its signer expired spreads no further, and the next `apply` takes nothing from it.
An auditor's tools have no witnesses, and still go by the signer's date. They refuse an expired administrator once their key folder has the next revision, which revokes her.
A valid administrator can still revoke all the others, or fill a revision to its limit.
