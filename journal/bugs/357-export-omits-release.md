# 357: an export of a time inside a release said nothing of it

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A cell was released, and a write went straight to its controller. A search of that time had the note. An export of it proved that time with no writes, and neither the command nor a search of the file had a note.

## Cause
A search finds a release by notes outside its time, and an export holds only the records inside.

## Fix
The exporter asks the search's own code for the holes of that time, which are releases and accepted losses. The first line states them, and `export` and `log` give the notes.

## Test
`an_export_tells_of_a_release_whose_notes_lie_outside_it` in `tests/audit/releases.rs`, which fails without the fix.

## Cost
Two optional fields. If a note lies outside the export, a search of any part of it gets that note.

## Attempts
Beginning the export at the release's note would have it signed. But a note can be logged any number of records after the time that it speaks of, and whoever exports chooses the range anyway. So the fields are unsigned, and `verify`, which vouches only for forwarded writes, leaves them out.

The first version also stated the releases whose notes are in the file. Another model found that no hour of such an export could then be cleared.
