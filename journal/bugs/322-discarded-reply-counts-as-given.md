# 322: A reply that the node keeps back counts as given

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A node was paused under a write of a station with one id. The station's second try was dropped, the first answer was then kept back as given up, and
the third try ran the command again. That was so in 3 of 3 runs. In 0.3.0 the second try ran, which is bug 91.

## Cause
The connection discards the reply, by the fixes of bugs 248 and 305, but doesn't tell the engine. So the write is reported as answered, and its repeat
passes for a new command.

## Fix
Open. The finder's script still fails after the fix of bug 320, which keeps back other answers in the engine and calls them owed. The connection should report what it discards in the same way.

## Test
None in the project.

## Cost
None.

## Attempts
None was made.
