# 4360: A node that was catching up never counted a dropped write

## Found by
The simulator, in seed 500 of `--lossy`: "5 drops are counted, of 7". No release had the bug, which came with the fix for 4051.

## How it showed
A node relayed writes while it was recovering, and the leader's replies to two of them were lost. The chain had both as dropped, but the node's counters never did.

## Cause
An overdue write is abandoned once the chain has it, and is then matched to its outcome by its index. That index used to be known by then, since only the node's own copy could show a commit. Now the leader's word can come first. The record came later, and only a write that was still open took its index.

## Fix
An abandoned write takes its index too. It costs nothing.

## Test
`a_node_that_has_caught_up_counts_a_drop_that_only_the_chain_shows`, in the simulator, fails without the fix.

## What is left
Such a drop still goes uncounted if the node skips its record by copying history, or takes over a minute to reach it. The chain has it either way.
