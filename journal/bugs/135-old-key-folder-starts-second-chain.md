# 135: a key folder from a backup lets a cell start a second chain

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The key folder was restored from a backup that was older than one cell, and that cell was then given new nodes. They began
a chain of their own for the same device, and `qgate move` reported success.

## Cause
`init` took the key folder's roster for the newest, and so a cell that it lacked for a new one. It asked no node.

## Fix
Every `init` fetches the running nodes' rosters and merges them first. Each node remembers the whole plant, so any one that
has seen the newer roster is enough. `init` also refuses any device that a running node has in another cell, and `move`
refuses to go on if another node holds a chain of the cell from the same placement.

## Test
`a_roster_from_before_a_cell_existed_does_not_let_it_start_elsewhere`, in `crates/qgate/tests/node/one_chain.rs`.
What is left is shown by `old_key_folder_starts_second_chain` in `tools/faults/cases`, as a known issue.

## Cost
`init` asks all nodes each time, which takes 1.5 s if one is silent.

## Attempts
If no node that knows the cell can be asked, `init` still can't tell it from a new one. Refusing new cells while any node is
silent would let one dead machine stop all commissioning.
