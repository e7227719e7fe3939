# 317: A busy station without SACK is never watched for short cuts

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A station that polled every 40 ms from its connect on gave up a write in a cut of 0.6 s. The write then ran after a newer one. This is a part of bug
90.

## Cause
A machine is known to answer probes only from a duplicate SACK, or from two idle rounds in a row. This one shows neither.

## Fix
Open.

## Test
None in the project. The finder's script shows it.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
