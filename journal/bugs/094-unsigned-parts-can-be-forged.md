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
A node [signs all that it stores](../own-signatures.md), so `verify` fails a folder whose end not even its own node has signed. What still passes without two signatures is marked by `log`:

- The note on unsigned records now also covers a signed write whose outcome is unsigned, and a write that such an outcome takes out of the answer. `--follow` gives it once, in whichever round it first applies.
- A node that had left the cell could be the second signer, since `log` has no roster. Both verifiers now fail such a copy.
- Each line of an export says whether its old values or tags are unsigned, and a note does too. An unsigned old value no longer hides a write from `--changes`.

## Test
`tests/audit/unsigned.rs`. `lone_copy_takes_invented_end` and `export_takes_edited_old_value` in `tools/faults/cases` show the faults on commit 373e9f8, and pass now.
The second case used to demand that the value isn't shown, and now that it isn't shown unmarked.

## Cost
`--changes` on an export shows the first write to each address even if it is a repeat.

## Attempts
An edited export still passes, and so does an end that was invented with the node's key or in an archive. These ways to fail them were weighed and dropped:

- `verify` could exit with 2 for any unsigned end. A copy whose newest records aren't signed yet is promised to pass.
- An export could carry the records that its old values come from. To show that no later write replaced them, it would need the whole chain since.
- The exporting node could sign the tags and old values. An export from a folder has no key, so an editor would just remove that signature.

## How it ended
All those ways kept the unsigned parts. Under [the rule for verdicts](../missing-is-not-false.md), an export has none, and readers ignore those of older ones.
`export_shows_edited_old_value` now passes, and replaces the weaker `export_takes_edited_old_value`. An end that was invented with a node's key is bug 47.
