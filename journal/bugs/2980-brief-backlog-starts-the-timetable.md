# 2980: a brief backlog starts the timetable

## Found by
A model that compared runs with and without the timetable, after a flood with 1% of its packets lost had cost more writes than with 0.6.0. No release had the bug.

## Cause
A loop took a period after 5 ms behind, and the longest after 15. The backlog of a lost packet or a pause is enough for that.
The period then takes up to 12.5 ms from writes that are old already. We inferred this from the losses and from a count of the periods taken, and traced no single write.

## Fix
The first period needs a whole deadline behind. A lasting overload therefore gets its timetable 45 ms later, and loses more writes as it begins. [The timetable's entry](../timetable.md#when-it-starts) has the figures.

## Test
`brief_backlogs_start_none`.
