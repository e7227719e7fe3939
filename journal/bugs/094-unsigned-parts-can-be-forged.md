# 94: the unsigned parts of a copy or an export can be forged

## Found by
A model that read the journal of commit 49e09ef, and had written none of the product.

## How it showed
A write that never happened was appended to one node's history. `qgate verify` of that copy alone exited with 0, and only said that its end wasn't signed.
No key was needed, because the end needs no head. An export's old value was changed from 100 to 900, and the file passed and showed 900.

## Cause
Heads are signed about once a second, after their records. So an honest copy of a running or crashed node ends in records without two signatures, and its files
look just like the forger's. `verify` allows such an end up to 30 busy seconds. An export's tags come from a file outside the chain, and its old values from records outside its range.

## Fix
None. A second copy or a witness exposes an invented end once the true chain has passed it. [Bug 47](047-foreign-and-forged-history.md) is the same gap between two nodes.

## Test
`lone_copy_takes_invented_end` and `export_takes_edited_old_value` in `tools/faults/cases` are expected to fail. No case edits a tag.

## Cost
None.

## Attempts
No fix was attempted. These could still be tried:

- `verify` could exit with 2 for any unsigned end that no second copy shares. Most checks of one running node would then need a second folder.
- Each node could sign before it acknowledges, so that every committed record has two signatures. That puts signing on each write's path, and would close bug 47 too.
- An export could carry the records that its old values come from, with the hashes between. That grows with the age of the oldest value.
- The exporting node could sign the tags and old values. That stops later edits, but not a dishonest exporter.
