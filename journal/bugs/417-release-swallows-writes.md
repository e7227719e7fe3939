# 417: writes that arrive while a release waits get no record

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
For up to 3.5 s they got no record, exception or reset. None ran. This came with the fix of bug 380.

## Cause
A closing cell ignores requests while its connections are still open.

## Fix
None yet. They should be refused and logged.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
