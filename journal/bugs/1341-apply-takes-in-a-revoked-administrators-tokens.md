# 1341: `apply` takes in a revoked administrator's tokens, and drops others

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A revoked administrator granted herself a token on a node that had missed the revocation. Another's routine `apply` spread it to all nodes. In a second case, `apply --after` ended honest tokens without a word.

## Cause
Each rival was judged by the old folder alone, and rivals that changed only tokens needed no `--after`. The revisions that led to a signer were sought on just one node.

## Fix
Rivals always need `--after`, and are judged by each other's revocations. The line is gathered from any node. `apply` lists each credential that begins or ends. [The design](../revision-format-2.md) has the rules.

## Test
`what_a_revoked_administrator_grants_in_a_dark_hall_ends_with_the_join` and `a_hall_that_lacks_the_earlier_revisions_costs_nobody_a_token`, in `crates/qgate/tests/node/administrators/mod.rs`, were seen to fail on the program of 0.5.0, and to pass with the fix.

## Cost
The key folder keeps every revision. An honest grant ends too, if a rival has revoked its signer.

## Attempts
The first rule let two rivals void each other. A second model showed that two runs of `key replace-admin` then locked everybody out, which was worse than before. `rivals_that_each_replace_the_signer_are_joined_with_both_secrets` covers that.
That test also caught the first repair, in which a rival that the folder had already joined could still oust the join.
