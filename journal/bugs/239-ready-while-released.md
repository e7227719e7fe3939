# 239: `/ready` answers 200 for a released cell

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
All three nodes refused every station, and said that they were ready.

## Cause
The answer asked only whether the cell could commit, which a released cell still can.

## Fix
A released cell is not ready.

## Test
`readiness_follows_the_cell_and_needs_no_key` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
`qgate_cell_writable` stays 1. A release has its own metric and alert, and the alert for that one would advise mending a quorum that is sound.
