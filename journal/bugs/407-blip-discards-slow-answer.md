# 407: a blip of the leader's cable discards a slow write's answer

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
The leader was cut off for 0.15 s early in a slow write of a station without ids. The answer was not delayed, and was kept back. The retry got 10 s of silence, and then ran again. This came with the fix of bug 403.

## Cause
`Host::held_up_by_cut` charges the gate with all the time from the start of a cut, however long ago that ended.

## Fix
None yet. The charge could end at the cut's length and one retransmission after it.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
