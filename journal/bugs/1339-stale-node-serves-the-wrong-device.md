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

`apply` refuses to give a port or a floating address to another device while a node of that cell can't be asked. A stopped node doesn't count once the plant has a revision.

**Still open:** a running node that is cut off polls by the revision that it has, if `apply` was forced or the cut came just after its question. The node sees the same silence whether its peers are dead or have taken a revision, and polls must go on in the first case. A node that has never run a revision doesn't wait at its start either, since a plant that is changed by files has no command that could end the wait. That matters if it has missed two or more.

## Test
The case `stale_node_serves_wrong_device` shows four faults on 0.5.0, and none now. `a_node_that_starts_alone_polls_nothing_until_an_administrator_has_applied` covers the start, `a_node_that_cannot_run_a_swap_of_floating_addresses_gives_them_up` covers the addresses, and `a_running_node_that_a_revision_never_reached_polls_no_wrong_device` and `a_first_revision_swaps_no_ports_while_a_node_is_stopped` cover the refusal. Those two were seen to fail on commit 1d70ba0d.
`nor_does_it_if_the_revision_was_forced` and `a_node_that_has_missed_every_revision_and_starts_alone_polls_no_wrong_device` are expected to fail.
`each_write_reaches_the_device_that_the_chains_revision_names_or_none` exchanges ports, addresses and names under 16 stations, and judges by the chain.

## Cost
A controller whose ports or addresses change loses requests until the nodes and the chain agree. A poll's budget between nodes rose from 40 to 46 bytes.
If only one node comes back from a power cut, screens stay dark until an administrator runs `apply`. `status` says so.
While a node's machine is dead, a new address for a device takes `apply --force`.

## Attempts
A digest of the whole cell would have cost every controller its requests at each change, so it is one for each controller. The leader's second judgement by the rules stays for the same reason.
The first digest covered `logged_reads`. A test showed that a stale node then answered no poll of that controller at all.

The next digest still covered all of a controller's ports. A testing model showed two losses that this caused: a stale node served nothing at an unchanged floating address, and a lone node stopped its polls when it took a new `tls_port`.
It also showed a stale leader keeping the lead when a revision only added a controller, and a returning node polling the wrong device before it had heard a peer. All four are mended.

The refusal in `apply` was rejected at first, because one dead node would block the replacement of any device. But only the administrator can know whether a silent machine is off, and `--force` lets them say so.

A testing model got past `apply`'s refusal in four ways, none of which has a test of its own. The port can change hands in two revisions, since a silent node is taken to run what its peers do. Two stopped nodes can start without the third. The whole cell can be silent while another answers. And a revision that changes the silent node's `admin_port` makes it look stopped.
