# A search of a released time may lack its note

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell was released on one node while the other two were down. Those returned first and forwarded a write, and the release was logged after that. A search of the released time had no note. Nor had one after a release that missed two nodes, once those had logged 8,192 more records.

## Cause
`search/holes.rs` looks for the note only until a later write has been forwarded, and only in the last two runs before the search.

## Fix
None yet. The note may lie anywhere later in the chain, so each segment needs an index of such notes.

## Test
`tools/faults/cases/late_release_note_missed.py`, which is expected to fail.

## Cost
None.

## Attempts
Skimming the rest of the chain was considered and not tried. Each search of an old hour would read all that was logged since, with nothing to show its caller meanwhile.
