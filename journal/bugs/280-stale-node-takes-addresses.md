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

An address can also leave a cell without its device, so the nodes list their addresses along with their devices. A node claims no floating address that its peers have given up.
Nor does it put such a source address back into the chain, and it leaves the lead to a peer. It keeps a source address that the chain still has, so that writes go on while a reload is under way.

## Test
`stale_node_takes_given_up_address` in `tools/faults/cases`, which covers the floating address. It was seen to fail without the fix, and to pass with it.
So was `stale_node_takes_moved_address`, in which the cell keeps its device. The old code took both addresses there.
A second model read the first case's new demand that the node has copied the old chain. It only adds to the staging, and changes no limit.

## Cost
A removed floating address ends once the holder's peers have reloaded, even if the holder hasn't.

## Attempts
None failed.
