# 1395: writes or polls are lost for a moment

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
This gathers the brief losses that the README lists under their older numbers. One reload in ten also cut a write, and a deaf follower once cut stations off for 3 s.

## Cause
Each older file has its cause. The last two aren't traced.

## Fix
None yet.

## Test
Those of the older numbers are expected to fail.

## Cost
None.

## Attempts
None has been made, since fixes of such losses have caused wrong answers several times.
