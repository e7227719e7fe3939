# 231: A node that was lost under 0.3.0 returns and halts the survivors

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A loss was accepted under 0.3.0, and the cell was upgraded. The lost machine came on while a survivor rebooted. Both survivors halted, and the cell took no write.

## Cause
0.3.0 had no eras, so the abandoned chain could have the higher term. This was the case that the fix of bug 13 had left.

## Fix
The first leader of a chain from an earlier release stands in era 1, which tells of no loss. An abandoned chain has no quorum to get there, so it ends in era 0.

## Test
`an_upgraded_chain_outranks_every_term_from_before_eras`, in the consensus crate's `loss.rs`. It was seen to fail without the fix, and to pass with it. So was a run of
real nodes that accepted a loss under 49e09ef.

## Cost
An upgraded cell's terms have 7 digits, and each streamed record takes 2 bytes more. Nothing helps a cell whose lost node returns before its first election under this release.

## Attempts
Doing it only for chains that note a loss would take a search of the whole history. Doing it in the store's migration would miss a node that was killed during its first start.
