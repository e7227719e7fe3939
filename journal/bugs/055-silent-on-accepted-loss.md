# Searches and `feed --once` were silent after an accepted loss

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A search of the lost time had no note, `--changes` hid a real change, and `feed --once` sent nothing until the chain had outgrown its place.

## Cause
Only releases ended old values or gave a note. The feed's evidence of a loss was a count of rounds, kept in memory.

## Fix
A loss is a hole like a release, in `search/holes.rs`, and a search reads on past its end for the note. Two shorter nodes of a quorum show a loss at once, and the feed goes back in the same round.

## Test
`a_search_that_may_reach_an_accepted_loss_says_so` in `tests/audit/wholeness.rs`, and `a_chain_that_lost_records_is_reported_and_sent_again` in `tests/audit/feed.rs`, which now allows one round in place of 30.

## Cost
A search with an end reads up to two more blocks in a busy cell.

## Attempts
None.
