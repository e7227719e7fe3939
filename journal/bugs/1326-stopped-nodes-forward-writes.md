# 1326: machines that forward IP pass writes while their nodes are stopped

## Found by
A model that had written none of the product, on the released program.

## How it showed
With `ip_forward = 1` and routes by the isolated interface, 84 writes above a `Max` ran unlogged in a restart of all three nodes. A controller also went on reaching a server that had left `may_reach`.

## Cause
The blocks on forwarding lived only as long as the process, or as `may_reach`. Nothing stood between a boot and the start.

## Fix
A stop leaves the blocks in the kernel, and every retrofit blocks its isolated interface. A node refuses to start on a machine that would forward to a controller without them, or that forwards and can't resolve a controller's name. It refuses a change that adds such a controller too, and `doctor --node` fails.

A node also saves its blocks in its data folder, and the package's unit `qgate-boot` lays them before the network is up. Their routes are now marked as the kernel's, since systemd-networkd deletes all others whenever it sets up an interface. That had also undone a stopped node's blocks, which we found by reading its source.

A routing rule that was added without a priority still went ahead of those routes while the node was down, and a model found that IPv6 passed them. The blocks became a table of nftables, which a firewall's reload removed while the node was down. They are now [that table and IPsec policies](../forwarding.md).

## Test
The case `stopped_nodes_forward_writes` found four open ways before, and none after. Two tests demanded that a stop remove the blocks, and now demand that they stay.
`booted_machine_forwards_writes` runs the unit's command with the interfaces down, and `networkd_removes_blocks` runs the real networkd. Both failed before these fixes. No test boots a machine. `overtaken_block_forwards_writes` and `ipv6_forwarding_passes_writes` fail on 0.6.0.

## Cost
A machine with two networks and forwarding on, as Docker leaves it, no longer runs a node for controllers on another machine. The blocks outlast the package's removal until the next boot, and a node that is no longer used has its blocks laid for as long as its data folder is there.
At first the gap after a boot never closed, since the node refused before it had laid any block. It now lays them first, and `refused_machine_forwards_writes` failed without that.

## Attempts
Refusing any forwarding was weighed. It would stop retrofits with two interfaces, whose routes lead nowhere near the controllers. Refusing every reload would let a stray `sysctl` block a revocation.
The boot's unit could block all forwarding until the node starts, and would then need no file. But a node that can't start would cut its machine's containers off. It could read the plant file, but no name resolves that early.
Blocks of priority 0 would stay ahead of a later rule. That rule would then get priority 0 too, so a running node could no longer put its deliveries ahead of it, which is worse.
