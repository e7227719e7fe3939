# 1356: a stolen disk and a revoked administrator carry on

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A stolen disk read the log after its key had been replaced. A removed node's key worked again when a new machine took its name. A revoked administrator finished an order to prune.

## Cause
Each bundle had `read.token`. The old key was merged back in as active. No connection was watched whose request needed an administrator.

## Fix
Bundles have no token, and commands on a node use its key. A name that returns with a new key retires the old ones. Only an offer whose whole body has come is spared when its token ends.

## Test
Three tests in `crates/qgate/tests/node/stolen.rs` were seen to fail on the program of 0.5.0, and to pass with the fix.

## Cost
On a node, reading another node's cells takes a token. Machines that had an older bundle still have `read.token`, so a plant should replace it once.

## Attempts
Retiring a node's keys as it is removed was built first. A second model showed that this voids the proofs which they have signed.

Another showed that a new bundle deletes no `read.token` from an upgraded node. The steps for upgrading now replace that token, `key retire` names it, and `status` warns of each node that has the file. Nothing enforces that.
