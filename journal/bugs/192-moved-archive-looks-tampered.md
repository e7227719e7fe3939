# 192: an archive that was moved by the manual's steps is called tampered

## Found by
A model that was asked to break the first fixes of the audit trail.

## How it showed
The manual said to start a new place with each cell's last segment. `archive` accepted that place, and `verify` said
that its first records were missing.

## Cause
The sentence came with the fix of bug 60, and gave the least that `archive` needs. An archive without its beginning
looks just like one from which that was removed.

## Fix
The manual now says to copy the whole archive. The program is unchanged.

## Test
The control of the script that showed it follows the new steps, and passes. There is no test of the sentence.

## Cost
A move of the archive copies all of it.

## Attempts
Letting `verify` pass an archive that starts later would let anybody delete the oldest segments unnoticed.
