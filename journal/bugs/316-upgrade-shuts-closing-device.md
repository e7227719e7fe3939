# 316: The upgrade shuts out a device that closes the connection on the probe

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
After the upgrade from 0.3.0, such a device took 0 of 35 writes, and got 2,207 probes in 30 s. The fix of bug 302 had missed it.

## Cause
A connection that closes unanswered demands a probe without limit. That replaced the upgrade's limited demand.

## Fix
A close under that limited probe only counts as one of its four failures.

## Test
`a_device_that_closes_on_the_probe_gets_writes_again_after_an_upgrade` failed without the fix, and passes with it. The finder's script passes.

## Cost
None.

## Attempts
The first one worked.
