# 1512: `restart_with_two_after_s` doesn't act if the third node's disk hangs

## Found by
A model that had written none of the product, on the released program.

## How it showed
One node's disk hung, and another node rebooted. No write ran in 20 s, where a dead third node costs 2 s.

## Cause
`is_stranded_with` and `check_lost` want the third node silent. It is heard, but can't flush the new recovery id.

## Fix
None yet. Stopping the hung node's process should let the cell go on.

## Test
The case `hung_third_disk_defeats_restart_with_two` is expected to show it.

## Cost
None.

## Attempts
None has been made. Going on beside a node that may wake needs a new run of the protocol's model.
