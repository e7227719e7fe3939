# 1681: a former node's release ended a later one

## Found by
A model that was asked to break the fix of bug 1527, on real nodes. No release had it.

## How it showed
Two nodes were released when a former one handed its old release to the third. The chain got a `resumed` note, and a report called the cell guarded.

## Cause
Such a note ends every release, and the node that logged it had asked only whether it was released itself.

## Fix
It takes an old release only while it hears both peers, and logs the end only if none of the three is released.

## Test
The case `old_release_ends_a_later_one` was seen to fail without the fix.

## Cost
An old release stays on its node's disk for as long as one of the three is away.

## Attempts
The first repair logged the release without its end while a peer was away. Another model showed that reports then called later times unguarded, which no command cured. That has no test in the project.
