# 395: The loser of a race has a later command dropped

## Found by
The seeded simulator, in seed 700053561. A model traced it. It has not been shown on real processes.

## How it showed
One frame went through two nodes at once, and the later was dropped. A new command with the same bytes came 51 ms after both, and was dropped too.

## Cause
For a deadline after a race, the leader compares the host's writes with all that it has logged since the winner. That included the loser, which never runs.

## Fix
The leader leaves the losers out.

## Test
`the_loser_of_a_race_is_no_twin_of_a_later_command` in `resends/mod.rs`, which fails without the fix.

## Cost
16 bytes for each loser while races go on, for at most 65,536 of them.

## Attempts
Ending the race a deadline after the loser's arrival could let the rest of a held-up pipeline run twice, so we didn't build that.
