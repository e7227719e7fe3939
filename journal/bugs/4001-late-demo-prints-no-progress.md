# 4001: the demo lost its only line of progress

## Found by
CI, which refused a whole submission for it. A model then traced it.

## How it showed
`the_demo_is_clean_and_leaves_nothing_behind` found no "writes answered" in a demo of two seconds.

## Cause
`RunningLoad::watch` read the stations' reports only while its time lasted. The demo asks for the leader and pauses it between two such calls, and if that took over a second, the second call returned at once.

## Fix
`watch` takes whatever has waited for it before it returns. The demo also prints the total from the report, so no timing can leave it without a count.

## Test
`late_demo_prints_no_progress`. The demo's own test is unchanged.
