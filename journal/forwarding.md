# Blocking forwarding with nftables and IPsec policies

## Problem
A node's machine that forwards IP carries writes to its controllers unlogged ([bug 1326](bugs/1326-stopped-nodes-forward-writes.md)). The blocks were blackhole routes behind a routing rule, and models that tested them found two holes.
A rule that is added without a priority, as a VPN's is, went ahead of them while the node was down. And they covered only IPv4, so IPv6 forwarding that was turned on after the start passed writes, as did `force_forwarding` at any time.

## Options
I laid two candidates by hand on a router between two namespaces, on Linux 7.3, and connected through it by IPv4 and IPv6.

| other software then | IPsec policy, `dir fwd action block` | nftables, forward hook |
| --- | --- | --- |
| does nothing | blocked | blocked |
| adds a routing rule without a priority | blocked | blocked |
| accepts all in a chain that runs earlier | blocked | blocked |
| sets `disable_policy` on the interface | **passes** | blocked |
| forwards a port to the controller by DNAT (IPv4 only) | **passes** | blocked |
| runs `ip xfrm policy flush` | **passes** | blocked |
| runs `nft flush ruleset` | blocked | **passes** |

The kernel's source agrees on `disable_policy`: `ip6_forward` skips the check for it, and so does `__xfrm_policy_check2` for a route with `DST_NOPOLICY`.

| option | verdict |
| --- | --- |
| IPsec policies alone | No. Two of the three holes leave the policy in place, so even a running node would see nothing wrong. |
| One table of nftables for each node | Chosen at first. Its one hole removes the table, which a running node sees within 40 ms. It names an interface before that exists, and is replaced in one step, so nothing has to be adopted from an earlier process. |
| **Both** | Chosen. No row above passes both. The table alone let writes through after `nft flush ruleset` on a stopped node's machine, which 0.6.0's routes hadn't. The policies take about 100 lines. |
| Routing rules of priority 0 | No. In the experiment, later rules without a priority then got 0 too, and stood in the reverse of their usual order. That would break other software. |
| The fence's filter | No, by reasoning. It needs its interface, and a bond or a VLAN doesn't exist yet when the boot's unit runs. |
| A table with the flags `owner` and `persist` | Not tried. It needs Linux 6.9, and by its documentation protects the table only while the node runs. Debian 12's `nft` doesn't know `persist`. |
| The crate `netlink-packet-netfilter` | No. It needs an older `netlink-packet-core` than ours, and the messages share their framing with the one that we already built. |

## What stays
I had expected to delete the refusal to start on a machine that forwards. But Debian's `nftables.service` flushes all tables whenever it starts or reloads, and a machine without the package has no unit for the boot.
So the refusal stays, and knows `force_forwarding`. The unit now follows `nftables.service`. No test runs systemd, so that order is unchecked.

A write now passes only if forwarding is turned on after the node's start, the table is flushed, *and* one of the policies' three holes is open. The block on a retrofit's isolated interface, which keeps controllers from servers, is only in the table.

Two nodes on one machine may guard one controller. Each puts its number in the selector's field `user`, which the kernel compares between policies and never with a packet.

## Cost
The kernel needs nftables and IPsec, and the node warns of each that it lacks. With `br_netfilter`, the forward hook also sees bridged packets, so such a machine can't bridge other hosts to its controllers.
