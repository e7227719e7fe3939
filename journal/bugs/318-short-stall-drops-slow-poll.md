# 318: A stall of 30 ms drops a slow poll of a station without ids

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A device took 600 ms, and the station's node stalled for 30 ms during each poll. All 12 answers were kept back. The fix of bug 309 had caused this.

## Cause
The rule went by when the node had woken, and not by how long it had slept.

## Fix
It now counts only the part of the pause that fell after the poll came. The finder's script still loses its first 3 polls of 12, which is not traced,
so the bug is open.

## Test
None in the project.

## Cost
None.

## Attempts
A change of route after the stall is suspected. It sends the poll again, and does make the answer late.
