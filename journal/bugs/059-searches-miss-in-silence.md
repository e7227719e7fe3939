# Searches missed four kinds of thing in silence

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A release that was logged after a restart had no note for its first minutes. A host in 20 stations wasn't found by the last of them. `--events` with a time left out `amended`. `log` on a folder without its write-ahead log found nothing.

## Cause
A note counted only at its own time. A record's list of stations is cut at 255 bytes, and was taken for whole. An amendment has no time. A folder's heads weren't compared with its length.

## Fix
A search reads on past its end for a note that names an earlier start. A list that had no room for one more name rules no station out. An amendment is dated by the records around it. A folder owes what its heads cover, by [the rule for whole answers](../whole-answers.md).

## Test
`a_release_is_noted_from_its_start_though_it_was_logged_later`, `a_folder_that_ends_before_its_own_heads_is_not_searched_in_silence`, `a_list_of_stations_that_may_have_been_cut_rules_no_station_out` and `only_a_doubt_is_amended_and_a_search_by_time_finds_that`, in `tests/audit/`.

## Cost
`log` reads each cell's tail twice in a node's folder.

## Attempts
A mark in the list of stations would have helped only new records.
