# 28: a changed source address makes the cell fall back to its nodes' addresses

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A reload changed `source_address` to one that another host had. Hundreds of writes then came from the nodes' own
addresses, and after a stall the controller received record 626 after record 718.

## Cause
The leader gave the old address up before the new one could be held, and `write_source` took a chain with no address in
use for a cell that wants none.

## Fix
Writes go from a node's own address only if the plant file has no source address, or the chain has never had one.
Between two addresses they wait. Exempt controllers are not affected.

## Test
`writes_wait_for_a_new_source_address_that_no_node_can_hold`, in `crates/qgate/tests/field/routes.rs`.

## Cost
A cell that is given an unusable address takes no writes until that is cured, and `status` names the cause.

## Attempts
Keeping the old address in use until the new one is ready looked kinder. But the node has given the old one up with the
reload, and the two records can commit apart, which would leave the same window open.
