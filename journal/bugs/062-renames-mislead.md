# After a rename, a search and `draft-rules` went wrong in silence

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
After two controllers had swapped names, a search for one listed the other's writes. `draft-rules` dropped a renamed controller's writes, and said that the rules allowed everything.

## Cause
Records bear only a name, and the chain didn't say when a name changed its meaning. A draft skipped unknown names without a word.

## Fix
The `layout` record says whether a name may have changed. A leader can tell that it hasn't only if it has itself run the list before. A search by name or for changes notes such a record, and takes no old value across it. `draft-rules` names the controllers that it left out.

## Test
`searches_and_drafts_tell_of_a_change_of_names_and_of_no_other_change` in `tests/node/renames.rs`.

## Cost
Any change to a cell's controllers that is taken up by a restart counts as a rename.

## Attempts
Following each device through its names would need every list in the chain, and a way to find the one before a search. So a search that lies wholly before a swap still goes by the names of its time, as the manual says, and chains of earlier releases show no swap.
