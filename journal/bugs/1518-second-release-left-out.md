# 1518: a report left out an unlogged release after a logged one

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
Only the first of two releases was listed.

## Cause
The node's file was read only if the chain had no release in the period.

## Fix
It always counts.

## Test
The case `report_omits_a_second_release`.
