# 323: A busy device is logged as `controller_silent`

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
With no fault, 12 of 15 drops had that reason, and `status` advised checking the link. The device answered polls at once, and took 100 ms for a write.
The fix of bug 99 had caused this.

## Cause
Silence is judged by the usual time for an answer, which the polls keep short. Linux delays its acknowledgement of the slow write by about 40 ms.

## Fix
Open.

## Test
None in the project. The finder's script shows it.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
