# 1867: one node ends a spare's bypass that two others still see

## Found by
A model that tested the fix of bug 1860, on real nodes.

## How it showed
A spare was on the stations' switch, and the old controller still on the isolated one. One node stopped hearing the spare, and noted `guarded`. Twelve writes then went past the gate in a time that the report called guarded.

## Cause
Readers take any node's end for all. A node's evidence for an end is an answer from the isolated side and silence on the other, and with a spare it has the first all along.

## Fix
None, and I made no attempt. The lapse begins again at the other nodes' hourly reminder. What is left to try is that a node which still sees the host notes it again when the chain gets another node's end.

## Test
`one_node_does_not_end_a_lapse_that_another_still_sees` is expected to fail.
