# Stopping late writes in the kernel

## The problem

A write must never reach its controller after the deadline. A prototype, with a sender and a
receiver in two network namespaces and a 45 ms deadline, showed that checking the clock is not
enough. A cut silently dropped the sender's packets for about 150 ms. In "cut and paused" the sender
was also stopped until after the link healed. Late frames came up to 167 ms past their deadline.

| the sender's guard | late, of 54 cuts | late, of 39 cut and paused |
| --- | --- | --- |
| Checks the clock before `send` | 54 | 39 |
| Also sets `TCP_USER_TIMEOUT` to 45 ms | 54 | 39 |
| Also resets the connection at the deadline | 0 | 39 |
| Also has an eBPF egress filter on the socket's mark | 0 | 0 |

None of 936 pauses without a cut fell between the clock check and the `send`, so that gap is real
but rare. `TCP_USER_TIMEOUT` was the obvious guess, and did nothing.

The prototype failed in three more ways, each now a test:

- The mark belongs to the socket, so the next request's later deadline revived an expired write.
- A filter that died with its process let a write out of the ARP queue a second later.
- A successful `send` said nothing about delivery.

It also showed that the queueing discipline comes after the filter, which remains a stated limit.

## How to attach it

The prototype used TCX. The product uses a `cls_bpf` filter on `clsact`. This was reasoned, not
measured. Nodes must find a filter that another process left. With TCX that means opening programs
by id, which needs `CAP_SYS_ADMIN`, and two nodes that start together can both attach. A classifier
has a fixed priority and handle, so creating it is exclusive, anyone can list it, and it works on
kernels before 6.6. A test raises it with only `CAP_BPF` and `CAP_NET_ADMIN`.

The cost is that a TCX program runs first and can accept a packet before the fence sees it. So the
start-up check is an experiment, not an inspection: it sends an expired packet and demands `ENOBUFS`.
The same experiment catches a firewall that rewrites marks.

The window ahead of now in which a mark passes is a fixed 69 s, not one deadline as first designed.
Plants with different deadlines can then share a filter. Wrap-around takes 18 minutes, and
`TCP_USER_TIMEOUT` ends a stuck socket long before, which is the one use that it turned out to have.

## System calls

Setting the mark for each write and clearing it for the next poll is two calls a write. An earlier
mark is always safe, so a mark with 20 ms left is kept for later writes and polls, and a timer moves
it only if something is still in flight. Counted by `strace` over 500 writes 10 ms apart, with a poll
between each two, set-up included:

| | `setsockopt` | `SIOCOUTQ` and other `ioctl` |
| --- | --- | --- |
| Exact mark for each request | 1,068 | 19 |
| Keep a mark that has time to spare | 385 | 19 |

`SIOCOUTQ` is not on the normal path at all: an answer with the request's id proves that the request
arrived. Each request costs one `send` and one `recv`.

## A second chance inside the deadline

With the fence, early retransmission is safe, and Linux 6.15 lets a socket ask for it
(`TCP_RTO_MIN_US`). One line, one request at a time, 2,000 writes 10 ms apart with polls between,
and 1% loss each way on the controller's link; one run each:

| least retransmission time | answered | dropped | in doubt |
| --- | --- | --- | --- |
| 200 ms (the default) | 1,010 | 984 | 6 |
| 8 ms | 1,506 | 493 | 1 |

That halves the loss and no more. What remains is probably lost answers, which the controller
repeats after its own 200 ms while the line waits. A lossy controller link stays expensive.

## With real nodes

`crates/qgate/tests/late_writes.rs` cuts the leader's cable to the controller under a write, for
over 100 ms. A cut counts only if a packet counter shows that it caught the write on the wire.

| | late, of 200 cuts | late, of 200 cuts with a pause |
| --- | --- | --- |
| `fence = "auto"` | 0 | 0 |
| `fence = "off"` | 0 | 200 |

Without the fence a running leader resets before TCP retransmits, so it is the pause that needs it.

## A firewall that changes under a running node

The test packet was sent only at start-up, so a rule added later defeated the fence unnoticed. These
were weighed, and only the last was built:

| way to notice | why not |
| --- | --- |
| Test only when nftables announces a change | It misses legacy iptables, and an eBPF program that accepts packets first |
| Loop a multicast packet back and read its mark | It never meets the egress hook, and passes input rules that real writes don't |
| Have the filter steal the test packet, so that it isn't counted as dropped | `send` would then succeed, as it does when the packet gets out |
| Repeat the test every 5 s, on the fence's thread | Chosen. The test packets now outnumber the writes in `qgate fence status` |

A node that fails the test closes its lines and the lead moves, by the code that handles any
controller that it can't reach. In the test with real nodes, two leaders in turn get the rule and the
third ends up sending. With the old code the first is still sending after 20 s. That test first
assumed that the first node listed leads, and so failed with the old code and the new alike.

A failed test used to be repeated for each controller on the interface, every second. Each of those
broadcasts gets out, onto the network of the devices least able to take them. There is now one a survey.

## A clock that a time daemon can bend

chrony slews `CLOCK_MONOTONIC` by up to 8.3%, and nodes allow each other 1%. After a slew of 2 s, six
of six writes were forwarded 506 ms late. Deadlines therefore moved to `CLOCK_MONOTONIC_RAW`, which
no eBPF helper can read. These ways to get a deadline to the filter were weighed:

| way | verdict |
| --- | --- |
| Keep the offset between the clocks in a map | The filter would have state, and a paused node would leave it stale. |
| Ask `adjtimex` for the present rate | It can change a moment later, and the service may not call it. |
| Convert when marking, assuming the worst slew | Chosen. |

The worst slew was first taken to be the tick's 10%. The kernel's phase-locked loop can add 12.5%
to that, so a mark expires after three quarters of the time left. That costs the last 11 ms of a
45 ms window for retransmissions, unless the line marks the socket again. The slewed clock is read
first, so a pause between the two readings only makes a mark earlier.

## Tunnels

Behind VXLAN, four of five writes arrived 1-2 s late: the outer packet waited for ARP after the fence
had passed the inner one. Refusing every tunnel would have been simplest, but a rented network is
often a tunnel. The kernel's IP tunnels keep the packet's mark, so a second copy of the filter on
the interface underneath stops it. Which interface that is can change at any time, so behind a tunnel
all are fenced. The second copy can't tell a wrapped reset from a wrapped write, so the first now
clears the mark of a bare segment. Tunnels that queue packets or replace the mark are refused. A TUN
or TAP device can't be told from a virtual cable, and counts as network.

## Loopback

`auto` used to skip loopback, since nothing is retransmitted there. That forgot the other reason for
the fence: ten of ten pauses aimed between the clock check and the `send` made a write late. A node now
fences loopback if it can load the filter. The cost is that tests run as root leave the filter on
`lo`, so CI gives them a network namespace of their own.
