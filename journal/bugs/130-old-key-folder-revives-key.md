# 130: The next hand-out brought a retired key back

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A key was replaced and retired on its node. The operator's own key folder still had the old one, so the next change of the plant made it active on all nodes, and erased the new one. A node with the retired key then got a write through.

## Cause
A node believed whatever its key folder said. The manual also left the operator's folder out of those that need the new public key.

## Fix
`KnownKeys` keeps every public key and token that a node has run with in its data folder. A reload or a start is refused if the key folder lacks one of a node's keys, or revives a retired key or a replaced token. The message gives the lines that mend the file.

## Test
`an_older_key_folder_brings_back_no_key_or_token`, in `crates/qgate/tests/field/access.rs`.

## Cost
A node that is given an old key folder doesn't start until the folder is mended. A node on an empty data folder remembers nothing, but its peers do.

## Attempts
None failed.
