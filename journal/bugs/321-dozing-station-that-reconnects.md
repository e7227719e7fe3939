# 321: A dozing wireless station that connects for each job loses most of its writes

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
With no fault, 13 of 20 writes were dropped at a wake period of 307 ms, and 2 of 20 at 205 ms. The fix of bug 90 had caused this, and that of bug 276
had missed it.

## Cause
One answered probe puts a machine under watch. The three lapses that end the watch are forgotten as soon as it has no connection.

## Fix
Open. The node should remember a machine's lapses for some time after its last connection.

## Test
None in the project. The finder's script shows it.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
