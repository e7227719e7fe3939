# 585: a node's old bundle calls its sound folder NOT INTACT

## Found by
The model that built [signed revisions](../revisions.md).

## How it showed
A node's key was replaced as the manual says: `key replace`, `apply`, a copy of the secret and a reload, `key retire`, `apply`. With the node's own bundle, `qgate verify` then exited with 1 on its data folder: "NOT INTACT at record 19: the signature of a is false, or its key is missing from the key folder". With the administrator's files or a new bundle, the same folder is intact.

## Cause
`apply` puts the new public key in the data folder's `revisions/`, and leaves `/etc/qgate` as it was. `verify` loads only the keys beside the plant file that it is given. A head names its node but not its key, so `weigh_heads` can't tell an unknown key from a forgery.

## Fix
None. It is open. Until then, give the node a new bundle after any node's key has changed.

The fix to make: `verify` walks the folder's revisions onward from the one that the given files know. It accepts each only if an administrator's key that it already trusts has signed it, adds that revision's node keys, and says which revision it went by. A head that fits none of those keys is still NOT INTACT. Archives and exports would still need current keys.

`Shelf::plant_in_force`, which `archive` uses, is no fix here. It takes the keys from unpacked files in the folder under examination, so whoever can forge the chain could supply the keys too.

## Test
The case `old_bundle_calls_folder_tampered` is expected to fail. Its control makes the same key change, and verifies with a new bundle.

## Cost
None.

## Attempts
None was made.
