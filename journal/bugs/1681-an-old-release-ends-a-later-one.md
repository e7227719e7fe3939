# 1681: a former node's release ended a later one

## Found by
A model that was asked to break the fix of bug 1527, on real nodes. No release had it.

## How it showed
Two nodes were released when a former one handed its old release to the third. The chain got a `resumed` note, and a report called the cell guarded.

## Cause
Such a note ends every release, and the node that logged it had asked only whether it was released itself.

## Fix
It logs the end only if it hears both peers, and none of the three is released.

## Test
The case `old_release_ends_a_later_one` was seen to fail without the fix.

## Cost
Without that note, the old release counts for one more hour.
