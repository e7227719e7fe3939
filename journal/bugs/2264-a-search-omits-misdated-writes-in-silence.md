# 2264: a search by time omitted misdated writes in silence

## Found by
A model, from what bug 2262 left.

## How it showed
Two nodes had just started, their clocks differed, and the third was away. A search of a write's true time lacked it and had no note, although `state` doubted that time.

## Cause
Only states and reports read the `clock_step` that says that two clocks differ.

## Fix
Searches share their rule, `dispute_notes_on`. A search has the note `misdated` if a time in doubt lies within the difference of one of its ends. So one that is wide enough has none. Unlike a state, it heeds a difference of a day or more too.

## What is left
A search has no note if the nodes logged no difference, or if their clocks were wrong alike and then stepped.

## Test
`a_search_has_a_note_if_two_clocks_that_differ_may_have_dated_its_writes_outside_it`.
