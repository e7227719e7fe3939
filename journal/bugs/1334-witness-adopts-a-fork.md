# 1334: the witness adopts a forked chain once the contradicted place is offloaded

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A cell was restored without ten writes that the witness had seen, and then offloaded that segment. One round failed, the next succeeded, and there was no alarm.

## Cause
The round that couldn't compare the old heads still stored new ones, which took their place. A node never looked the hash up in its archive.

## Fix
A node looks up the longest witnessed length in its archive. The witness keeps no new head of a cell until that one has been compared.

## Test
`tests/audit/witness.rs`.

## Cost
A witness that was away for longer than `--keep-days`, in a plant without the setting `archive`, fails until it gets a new file.

## Attempts
Storing new heads beside the uncompared ones needs a mark in the file that thinning spares. The rounds would fail either way, so it wasn't built.
