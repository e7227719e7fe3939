# 204: padding kept a takeover from ending

## Found by
A model that tested 373e9f8.

## How it showed
An adapter put a zero behind each reply. Half a minute after a change of leader, the first command to a rarely used unit was dropped.

## Cause
Any stray byte prolonged the time in which a unit may owe a reply to the earlier leader.

## Fix
Only a whole reply prolongs it, and only one that is neither owed to this node nor a copy of the last.

## Test
`padding_does_not_prolong_a_takeover` fails without the fix and passes with it. So does the script that found it.

## Cost
None.

## Attempts
None failed.
