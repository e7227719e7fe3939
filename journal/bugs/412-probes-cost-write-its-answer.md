# 412: a unit's first poll after a takeover costs another station's write its answer

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
Long after a planned stop, the first poll of each RTU unit shut the line for about six of its answers' times. Another station's write waited, ran, and got no answer. The fix of bug 398 widened this.

## Cause
The probes and pauses count as the gate's delay, and the write is sent although its answer is sure to be kept back.

## Fix
None yet. Such a write could be dropped before it is sent.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
