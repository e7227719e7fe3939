# 2081: a steadily wrong clock was believed

## Found by
A model that had written none of the code, on real nodes of 0.6.0.

## How it showed
The stations' node had a clock that was 7 s fast or slow. `state` was certain of a wrong value in 4 of 6 questions, and `status` was content.

## Cause
Each node dated its records by its own clock. Readers noticed only a step, or times that were out of order, and a clock that is always wrong leaves neither.

## Fix
The nodes go by [the median of their clocks](../median-of-clocks.md).

## Test
The cases `steadily_wrong_clock_is_believed`, `one_clocks_step_misdates_writes` and `two_clocks_disagree_unnoticed`. Each shows its fault on 0.6.0.
