# 1376: one report exhausted the memory of all three nodes

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
A report took 790 MiB for old lists of tags, 1,999 MiB for half a million addresses, or 952 MiB for 20,000 different spans. The command then asked the next node.

## Cause
Only searches had a budget. A report held every list, a line for each address, and the points of each span.

## Fix
Ledgers, lines, tracks and lists are charged to the budget of searches. A lot keeps only its own tag of each list, a report makes lines only for its rows, and nothing is kept by span. A refusal for room ends the question. The three scripts then peaked at 209, 148 and 66 MiB.

## Test
`tests/audit/room.rs`. It runs the library, so it wasn't run on 0.5.0.

## What remains
The charges are estimates, and a stored ledger is charged only once it has been decoded.
