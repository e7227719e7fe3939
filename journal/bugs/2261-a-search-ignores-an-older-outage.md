# 2261: a search ignored the outages in records from before 0.7.0

## Found by
A model that upgraded a real plant of 0.6.0, whose three disks it had set back.

## How it showed
A search of the lost time lacked writes that the controller had got, and had no note. `--changes` gave old values from before that time, where `state` called them `unvouched`.

## Cause
Only states and reports looked for two `started` notes before one term, or for `plant_changed`.

## Fix
Searches use the same function. An outage gives the note of a break, and either hint ends the old values. The feed follows new records, and doesn't look.

## Test
`in_an_earlier_format_two_starts_in_one_gap_or_a_reload_end_a_values_certainty`.
