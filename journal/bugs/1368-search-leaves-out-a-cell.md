# 1368: a search of the plant left out a cell, with no note

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
A node that lacked a revision, and an answer that followed the log across one, had nothing of the cell that it added. A removed cell that still ran was left out too.

## Cause
The reader's own plant file said which cells there are.

## Fix
Each node's account names its revision. If one is later than the reader's, the search fetches it and notes each cell that it lacks. Over HTTP, that breaks off an answer that must be whole. The removed cell needed no change here: once nodes fetched revisions from each other, it stopped, and its script passed.

## Test
`a_search_of_the_plant_names_a_cell_that_a_later_revision_has_added` in `tests/audit/guard.rs`.
