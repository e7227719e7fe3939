# 2260: a note from a fast clock hid a break from a search

## Found by
A model that had written none of the code, on real nodes.

## How it showed
One node's clock was steadily a day fast. After a power cut, a search of a time inside the outage had no note, although the report on that time said "Can't be shown".

## Cause
A node that starts alone dates its `started` note by its own clock. The search took the first record that was dated after its times for the next one to happen, and looked for a break only there.

## Fix
Searches and reports share one rule, `Chain::breaks_in`. A search applies it to each run in which the records' times pass the end of its own.

## Test
`a_search_inside_a_break_has_its_note_although_an_earlier_record_is_dated_later`.
