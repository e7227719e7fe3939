# 384: a move takes up a token that the node had refused

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A node refused the reload of an old bundle, whose files stayed in its key folder. At the next move of one of its cells, its admin port took the replaced token, and refused the current one.

## Cause
The admin port read the key folder again at each change of the roster, and only a reload checked what it held.

## Fix
The admin port is given the keys that the node admitted at its last start or reload, and reads no file.

## Test
`a_move_takes_up_no_token_that_a_reload_has_not` in `crates/qgate/tests/node/moves.rs` was seen to fail without the fix.

## Cost
None.

## Attempts
None failed. A node still reads the public keys afresh to make an export, which its receiver checks against its own.
