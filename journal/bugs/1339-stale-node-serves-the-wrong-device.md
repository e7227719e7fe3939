# 1339: a node that had missed a revision served the wrong device

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
After two ports were exchanged, a returning node had 13 to 16 writes confirmed by the wrong device. It answered polls from the wrong device too, and passed a renamed controller's logged reads unlogged.

## Cause
The leader compared only a write's name and address with the chain's revision, and asked of a poll only whether its own name for the controller logged it.

## Fix
Each request carries a digest of the port or floating address that it came by and of its device, from its arrival on. It goes no further unless the chain's revision has a controller with that digest, which also says whether a read is logged. A leader that is behind on one of its controllers hands over.

A node that runs a revision serves no poll after its start until it has heard a peer, or `apply` has reached it. It used to give up waiting after 5 s.
A node that can't run its peers' revision gives up each floating address whose meaning that changes.

Since 0.7.0, [a port gets a new meaning only when all three nodes have it](../ports-need-three-nodes.md). That ends the cut-off node, the forced revision and the node that has missed every revision.
Before a plant's first revision, each node's own plant file still says what its ports mean.

## Test
The first ten tests in `crates/qgate/tests/node/missed_revisions.rs` cover the start, the refusal, the leader's wait empty disks and old images. The planted bug `open-a-port-without-the-third-node` covers the leader in the simulator.
The five cases of this bug used to force a change of ports past a node. They now demand its refusal, and stage a stale node by a rename or a UDP port.
`each_write_reaches_the_device_that_the_chains_revision_names_or_none` exchanges ports, addresses and names under 16 stations, and judges by the chain.

## Cost
A controller whose ports or addresses change loses requests until the nodes and the chain agree. A poll's budget between nodes rose from 40 to 46 bytes.
If only one node comes back from a power cut, screens stay dark until an administrator runs `apply`. `status` says so.
While a node's machine is dead, a device gets no new address.

## Attempts
A digest of the whole cell would have cost every controller its requests at each change, so it is one for each controller. The leader's second judgement by the rules stays for the same reason.
The first digest covered `logged_reads`. A test showed that a stale node then answered no poll of that controller at all.

The next digest still covered all of a controller's ports. A testing model showed two losses that this caused: a stale node served nothing at an unchanged floating address, and a lone node stopped its polls when it took a new `tls_port`.
It also showed a stale leader keeping the lead when a revision only added a controller, and a returning node polling the wrong device before it had heard a peer. All four are mended.

The refusal in `apply` was rejected at first, because one dead node would block the replacement of any device. But only the administrator can know whether a silent machine is off, and `--force` lets them say so.

A testing model got past `apply`'s refusal in four ways, which the rule of 0.7.0 ends. The port can change hands in two revisions, since a silent node is taken to run what its peers do. Two stopped nodes can start without the third. The whole cell can be silent while another answers. And a revision that changes the silent node's `admin_port` makes it look stopped.
