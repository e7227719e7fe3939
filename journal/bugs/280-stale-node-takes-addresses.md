# 280: A node with an old bundle takes another cell's addresses

## Found by
A model that was asked to break the fixes.

## How it showed
As in bug 208, but the device's floating and source addresses had gone to the new cell too. The stale node kept away from the device and took the
addresses, so the new cell's stations weren't served.

## Cause
The old chain still named that node as the holder, and the fix of bug 208 barred only its connections.

## Fix
A node claims no floating address of a device that its peers have given up, and no source address if they have given up all.

## Test
`stale_node_takes_given_up_address` in `tools/faults/cases`, which covers the floating address. It was seen to fail without the fix, and to pass with it.

## Cost
None. An address that leaves a cell without its device is not covered.

## Attempts
None failed.
