# 215: a restore kept the heads of records that it had lost

## Found by
A model that had written none of the product, on commit 373e9f8.

## How it showed
A cell was restored from an archive whose last segment was damaged, or had only its heads copied. Once the new chain passed one of those heads, `verify` called every folder rewritten, and no new disk could catch up.

## Cause
Only the tail's heads were set aside after a loss. Those in a segment's file of heads stayed.

## Fix
Heads beyond the records are looked for, and retired, in every file. Each file is first kept as evidence.

## Test
The history's `the_heads_of_lost_records_are_retired_from_every_file`, which fails without the fix.

## Cost
A start lists each cell's folder, and reads its last file of heads. A cell whose new chain has already passed such a head is not mended, since that looks just like a rewrite.

## Attempts
None failed.
