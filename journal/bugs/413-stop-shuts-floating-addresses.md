# 413: one slow request shuts a cell's floating addresses during a planned stop

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
All of the cell's floating addresses refused connections, and reset idle ones, until a slow request to one controller had ended. This came with the fix of bug 343.

## Cause
One departure is worked out for the whole cell, so every address stops serving at once and moves only at the end.

## Fix
None yet. Each address should wait for its own controller alone.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
