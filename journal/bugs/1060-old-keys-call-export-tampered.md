# 1060: an old key folder called a sound export NOT INTACT

## Found by
A model that read the fix of [585](585-old-bundle-calls-folder-tampered.md), which left this case.

## How it showed
A node's key was replaced. A customer who had the earlier public keys got NOT INTACT and exit status 1 for a new export, from `qgate verify` and from `tools/verify.py`. The latter said the same of a sound archive.

## Cause
A head names its node but not its key, and a signature that fitted no known key counted as false.

## Fix
Such a signature is NOT PROVED, and the check goes on, so that it hides no later contradiction. It is NOT INTACT only if its head disagrees with the records, if it doesn't fit the keys that its own export lists, or if another node's key made it. A proof names each key for the same reason.

## Test
`a_key_that_the_key_folder_lacks_is_no_contradiction` and its twin for Python, in `tests/audit/forgeries.rs`. Two older tests had asked for NOT INTACT, one of them of a sound folder. They now ask for the new message.

## Cost
A forger who signs with a key of their own now gets exit status 2 in place of 1. They could always get that by leaving the signatures out, and neither passes.

## Attempts
Only this one was built. Changing the verdict of exports alone would have left it wrong for the folders of a plant without revisions.
