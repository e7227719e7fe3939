# 1867: one node ends a spare's bypass that two others still see

## Found by
A model that tested the fix of bug 1860, on real nodes.

## How it showed
A spare was on the stations' switch, and the old controller still on the isolated one. One node stopped hearing the spare, and noted `guarded`. Twelve writes then went past the gate in a time that the report called guarded.

## Cause
Readers take any node's end for all. A node's evidence for an end is an answer from the isolated side and silence on the other, and with a spare it has the first all along.

## Fix
Nodes tell each other where they hear each controller, and [an end needs two nodes' evidence](../bypasses.md) and none against it.

## Test
`deaf_nodes_end_a_spares_bypass`, on real nodes. It replaces an expected failure that asked a reader to tell a false end from a true one, which are the same record.
