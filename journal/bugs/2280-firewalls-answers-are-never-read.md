# 2280: a node replaces its table of nftables 25 times a second

## Found by
A model that traced the CPU time of a flood by thread. No release had it.

## How it showed
In 17 s, the threads for addresses of three nodes took 3.9 CPU seconds, where those of 0.6.0 took 0.35. `strace` showed each answer of nftables being read with a length of 0.

## Cause
The buffer had a capacity but no length. So the table always seemed gone, and each look laid it anew and surveyed all addresses. No error of nftables was seen either.

## Fix
The buffer has a length.

## Test
The test of thousands of controllers in `crates/system/address/tests/kernel.rs` checks that a sound table keeps its handle.

## Attempts
We first suspected the quicker probes for a bypass.
