# 421: a new kind of relayed poll was not checked

## Found by
The test of altered packets, which a model ran.

## How it showed
An empty poll from a peer aborted the node, and one that wasn't a read would have reached the controller unlogged. No release had it.

## Cause
The message came with the fix of bug 343, and was left out of the check that other polls get.

## Fix
Both kinds share the check.

## Test
The test that found it.

## Cost
None.

## Attempts
None failed.
