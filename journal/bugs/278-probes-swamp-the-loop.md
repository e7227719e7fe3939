# 278: the probes of thousands of machines swamp an event loop

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
With 3,000 stations' machines an idle loop took most of a core, and dropped over half of its writes with no fault. A station that a reload had admitted also lost its first write.

## Cause
Each probe takes over a dozen system calls, and a late probe looks like a cut. An admitted station's connection counted as unwatched since it was accepted.

## Fix
A loop watches 128 machines at most. A connection that comes to be watched later starts out clear.

## Test
None in the project. Both first scripts were seen to pass.

## Cost
Further machines have only the rule for long cuts. After a pause, a loop clears about 7,000 connections a second, and the others' writes are dropped meanwhile.

## Attempts
None failed.
