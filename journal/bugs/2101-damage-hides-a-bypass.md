# 2101: one damaged block hid a bypass from `qgate log`

## Found by
A model that reviewed 0.6.0, and flipped one byte in the block of an `unguarded` note.

## How it showed
A search inside that bypass lost its warning, and exited with 0. `--changes` hid the write after a lapse, and an export could be made without its flag.

## Cause
Readers look for notes outside the time that they are asked about, and "damage is an error only for a search that covers it". A dozen places discarded the error by that rule. A damaged list of releases counted as an empty one.

## Fix
Passing each error up would have let one bad block stop the searches of the hours around it, and left the next such place to be found. So the copy remembers the first damage that any read meets, in the one function that makes that error.
A search then has a note, and a node that may decline does so. Old values are unknown. A state, a report and an export refuse, since they would have to vouch.

## Test
`tests/audit/damage.rs`, and the damaged copy in `tests/audit/truth`. An older test had used damage to show that a state doesn't read some block. It did read it, and discarded the error.
