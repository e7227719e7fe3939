# 1863: `tools/verify.py` ignored the keys of a bundle or a revision

## Found by
A model that had written none of the code, on real nodes.

## How it showed
With the key folder that `qgate revisions --to` writes, it called a sound export `NOT PROVED`. `qgate verify` passed it.

## Cause
It read only the `.pub` files, and such a folder has its keys in `public-keys`.

## Fix
It reads both.

## Test
`python_takes_keys_from_the_list_of_a_bundle`.

## Cost
None.
