# 358: the manual's upgrade ran slow commands twice

## Found by
A model that had written none of the product, on real nodes.

## How it showed
The manual had all three nodes stopped at once, and killed after half a second. With devices that take 0.7 s for a write, 9 of 12 stations had a command run twice.

## Cause
The nodes were still waiting for answers when they were killed together. That breaks the assumption that a lost node's peer runs for another half second, so nobody noted the open writes. The kill was there to keep the gap under 2 s.

## Fix
The manual's step is a plain restart, which lets each node finish its writes. The node that is stopped is of the old release, so no change to the program can help this upgrade.

## Test
None can hold prose to the code. The finder's script shows the fault with the old step, and passes with the new one in four of four runs.

## Cost
The stations of the last old node can wait 3 s and its start, where they waited under 2 s.

## Attempts
A node that is told to stop could note its own open writes at once. That would give a minute of silence to some sound repeats after every planned stop, for the sake of three kills at one moment.
