# 1261: after a change of key, a node with an old disk doesn't start

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), once.

## How it showed
A node's key was replaced by the manual's steps, and its data disk was later set back. It refused to start, since its secret "matches no active key".

## Cause
Those steps copied only the secret to the node, so it had the new public key only in a revision on its data disk.

## Fix
The steps now end with a new bundle.

## Test
None in the repository. The check hands out bundles since then, and hasn't met it again.
