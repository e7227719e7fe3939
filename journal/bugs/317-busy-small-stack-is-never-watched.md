# 317: A busy station without SACK is never watched for short cuts

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A station that polled every 40 ms from its connect on gave up a write in a cut of 0.6 s. The write then ran after a newer one. This is a part of bug
90.

## Cause
A machine is known to answer probes only from a duplicate SACK, or from two idle rounds in a row. This one shows neither.

## Fix
A machine that shows life, and is not yet known to answer probes, gets three short rounds of 1 to 16 ms after each usual one. The first probe's answer acknowledges the last reply, and the next two come on an idle connection.

## Test
`busy_station_runs_abandoned` in `tools/faults/cases` was seen to fail before the fix and to pass after it.

## Cost
A busy machine that ignores probes gets up to four times as many. One without SACK that never leaves 3 ms between its replies is still not watched.

## Attempts
Counting the bare segments beyond one for each reply was set aside. A stack may send a window update after each acknowledgement, and would pass for one that answers.
