# 1326: machines that forward IP pass writes while their nodes are stopped

## Found by
A model that had written none of the product, on the released program.

## How it showed
With `ip_forward = 1` and routes by the isolated interface, 84 writes above a `Max` ran unlogged in a restart of all three nodes. A controller also went on reaching a server that had left `may_reach`.

## Cause
The blocks on forwarding lived only as long as the process, or as `may_reach`. Nothing stood between a boot and the start.

## Fix
A stop leaves the blocks in the kernel, and every retrofit blocks its isolated interface. A node refuses to start on a machine that would forward to a controller without them, or that forwards and can't resolve a controller's name. It refuses a change that adds such a controller too, and `doctor --node` fails.

## Test
The case `stopped_nodes_forward_writes` found four open ways before, and none after. Two tests demanded that a stop remove the blocks, and now demand that they stay.

## Cost
A machine with two networks and forwarding on, as Docker leaves it, no longer runs a node for controllers on another machine. The blocks outlast the package's removal until the next boot.
If forwarding is turned on under a running node, the next boot still has a gap until the node tries to start, which `booted_machine_forwards_writes` is expected to show. At first the gap never closed, since the node refused before it had laid any block. It now lays them first, and `refused_machine_forwards_writes` failed without that.

## Attempts
Refusing any forwarding was weighed. It would stop retrofits with two interfaces, whose routes lead nowhere near the controllers. Refusing every reload would let a stray `sysctl` block a revocation.
The gap of a boot needs a unit that runs before the network is up, with the controllers' addresses from the last run. That hasn't been built.
