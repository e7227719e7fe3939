# 1388: a node that its stations can't reach keeps their address, and some cuts stop a cell

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
A holder that is cut from the stations alone keeps its floating address. One cut link stops a cell during a move (bugs 119 and 416), or beside a lost controller (478).

## Cause
No node has evidence that stations are trying and failing, since silence is also what an idle station sends. The older files have the other causes.

## Fix
None yet.

## Test
`an_address_leaves_a_holder_that_its_stations_cannot_reach` is expected to fail, as are the tests of bugs 119 and 416.

## Cost
None.

## Attempts
None has been made. The fixes that were tried for bug 416 weakened the quorum.
