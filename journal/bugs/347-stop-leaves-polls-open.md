# 347: a node stopped with requests open in a cell that had never begun

## Found by
The simulator, with seed 15914 and `--no-ids` on ffd979b. A model traced it.

## How it showed
A node had never had a quorum, a reload took away its cell's last controller, and it was stopped by plan. It called itself drained while three polls had yet to end.
Their stations saw the connection close, so no answer was wrong.

## Cause
Such a cell counted as drained whatever it held, so that its notes wouldn't hold up a stop.

## Fix
It counts as drained once every station's request has ended.

## Test
The simulator's `a_node_that_stops_ends_the_polls_of_a_cell_that_was_removed_before_it_began` fails without the fix and passes with it.

## Cost
Such a stop can wait for a poll to time out.

## Attempts
None failed.
