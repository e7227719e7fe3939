# 1549: overload loses writes, and the whole plant's flood has never met every deadline

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
Past its capacity a node loses writes as well as polls. 27 nodes lost 0.013 to 0.155% of the plant's flood.

## Cause
See [overload](../one-rule-for-overload.md) and [the 27 nodes](../writes-lost-on-27-nodes.md).

## Fix
None.

## Test
`more_polls_than_the_nodes_can_serve_cost_no_write` is expected to fail.

## Cost
None.

## Attempts
Those two files have them.
