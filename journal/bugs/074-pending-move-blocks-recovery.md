# 74: recovery misses a moving cell, and a move removes a sound node in vain

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With a move pending, `accept-loss` said that the cell wasn't waiting, and `declare-lost` did nothing and exited with 0.
`qgate move` took the old node out for one whose peer port was blocked, or that ran another release.

## Cause
The commands asked the nodes that the file names. A move checked only the new node's fingerprint and ports.

## Fix
`accept-loss`, `declare-lost`, `release` and `status` place the cells by the roster first. Before the old node leaves, the
new one and the two that stay each connect to the other side, with the handshake that checks keys and versions.

## Test
In `crates/qgate/tests/node/moves.rs`: `a_loss_can_be_accepted_while_a_move_is_pending`,
`a_node_that_awaits_its_replacement_can_be_declared_lost` and `no_node_leaves_for_one_that_its_peers_cannot_reach`.

## Cost
Four handshakes for each step of a move. `status` now exits with 0 for a cell that takes writes on its old nodes, and
still lists the pending move. A test that expected exit 1 there now checks for that problem, and for no false refusal.

## Attempts
Only the node with the lower name dials a link, but either fetches history, so both directions are tried.
