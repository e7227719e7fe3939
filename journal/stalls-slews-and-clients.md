# Faults that the campaign could not make

## The problem

Commit 36dc325 passed a thousand faults of `qgate plant faults`, and still confirmed commands that it never
sent, let a stalled write undo a newer one, ran abandoned commands after a cut, and forwarded writes half a
second late after a clock slew. The campaign could reach none of these. It only dropped packets, never came
between stations and nodes, only stepped the wall clock, and its stations never resent or closed.

## Stalls

| option | what happened |
| --- | --- |
| The `netem` or `plug` queue | The test machine's kernel has neither. |
| A token bucket with almost no rate | Not built. A packet in a queue on the way still belongs to its socket, so TCP would not retransmit as it does into a real stall. |
| A relay between two taps on every cable | Not built. It would carry the whole flood through one thread even without a fault. |
| **A tap as a siding on the bridge** | Chosen. During a stall, an nftables rule forwards the frames to a tap that nobody reads. To release them, we read the tap and write each frame back. Without a fault, no frame leaves the kernel. |

The tap's queue was first given room for 500,000 frames, which Linux 7.3 refuses. It holds 32,000.

Cuts used to go by IP address, with the stations and controllers on the bridge's own interface. Addresses
that move between nodes, and ARP, would have slipped past that. Every party now has a namespace and a port,
and faults go by port. That code is `netlab::Switch`, so tests and the plant share one helper.

## Slews

Linux has no namespace for a clock's rate, and the machine's own clock is not ours to change. So the library
that stepped the wall clock now also slews it and `CLOCK_MONOTONIC`.

We expected that to be ten lines. But the node read its clock through `rustix`, which calls the vDSO itself,
so a preloaded library saw nothing. And once the process's clock differs from the kernel's, every absolute
time that it hands over is wrong: timers, futex timeouts and the fence's marks.

| option | why not, or what happened |
| --- | --- |
| Slew `CLOCK_MONOTONIC_RAW` the other way | Easy, but it tests a fault that can't happen, in the one clock that the fix relies on. |
| Patch the vDSO, and trap system calls with seccomp | Not built. It would work on any program, but needs code for each processor. |
| **Build `rustix` on libc, and convert each time that crosses into the kernel** | Chosen. libc uses the vDSO too. |

The library therefore knows the format of a mark. To run a slew against 36dc325, build that commit with
`RUSTFLAGS='--cfg rustix_use_libc'`.

## Clients

The scheduled stations stay as they were, so figures remain comparable. Five clients a cell come on top, each
a thread with blocking calls, because a habit then reads like the program that it imitates.

A client's frames can have the same bytes, so the checker matches a command's frames, arrivals and records by
their order. The first version gave each arrival, oldest first, to the latest frame sent before it. When two
frames were under way together it swapped them, and reported three writes of 55 to 66 ms that were on time.
It now goes newest first, and a test has that case.

The checker demands a recognised resend only where the design leaves no doubt: a follower was killed, and a
leader that lived on had the controller's answer. With the default pauses that is rare: 0 of 201 resends in
77 faults of all kinds on 3 cells. `--kinds kill --pause-ms 0-2` makes it about one a fault, and has its own
test.

## What it finds on 36dc325

Three cells, 500 writes a second, on a busy 32-core machine.

| `plant faults --kinds` | faults | found |
| --- | --- | --- |
| `stall-node,stall-path,stall-controllers` | 7 | 8 writes out of chain order, and 8 late ones logged as on time |
| `unplug,cut-stations,long-cut-stations` | 6 | 106 held-up writes carried out after a long cut, up to 6.9 s old |
| `slew-and-pause --fault-ms 500` | 5 | 1 write received after 492 ms, logged with a wait of 8 ms |
| `kill --aims follower --pause-ms 0-2` | 15 | 3 of 20 resends carried out again |
| Any of them | | 206 to 1,783 confirmations of commands that never arrived |

The first run against the new resend rule found a race that the simulator had not: 1 of 17 resends was carried
out again. The station saw its killed node's reset, and reached the leader before the leader saw its own.

Stalls then found writes out of order on the new holds, twice in 120 faults, and only on an overloaded machine.
A leader with a stalled path was silent for 20 ms, its kernel answered a probe, and its successor took that
for a stopped process whose writes could no longer be on their way.

The checker first demanded a late mark on every write that a stall made 20 ms late. That failed on 11 writes
that had left just in time and were held for about 30 ms. No sender can tell that from a delayed
acknowledgement, so the rule now counts 70 ms from when the write left. Nor can a sender that was paused for
the whole stall tell it from a slow device, so `stall-and-pause` demands no mark. A third unmarked write, 422 ms
late, was a real fault: one answered ping hid the rest of the stall.

## What only a hall showed

Some 1,500 faults on three cells missed these three.

- A hall's flood on an idle 32-core machine, in three alternating runs, ran held-up writes after an unplug of
  300 ms in two runs of 1f7b690: 916 and 1,322 of them, against about 10,000 on 36dc325. A node that was behind
  took reading old requests for hearing somebody.
- In the same runs, the worst of five pauses cost the other nodes' stations 68 to 120 ms of their writes. On
  36dc325 it cost 10, 11 and 169 ms. On a shared machine we had put that down to noise for an hour, because
  both commits scattered between 6 and 260 ms there.
- With 168 source-address connections, some takeovers took 300 to 500 ms. The controllers' kernel had skipped
  15 to 28% of its challenge ACKs (`TCPACKSkippedChallenge`), which Linux limits to one in 500 ms a socket.

## The black-box check

`tools/blackbox` had grown to 2,300 lines, much of it about resend labels, `status`, witnesses and where the
lead sits. Other tests cover those. It now checks safety and the length of outages.

Its limit of 100 ms on an outage stays for pauses, kills and restarts. A leader that is cut off or loses power
may have a write in the network, and its successor must then wait for `transit_max_ms`. The limit rises by just
that, only for those faults, and only for a controller with a write of that node whose answer its peers can't
have heard. The first version took any write within 100 ms of the fault. A second reader pointed out that this
was every controller, and so no limit at all.

Its check of a connection's order said that a poll never sees a later write. A write may now pass its own
connection's poll of other registers, where it used to cost that poll its answer, and the check failed 741 times
in one run. It now forbids that only for the same registers or a vendor's function, and half of the polls aim at
the next write's registers so that the case comes up.

## Written once

Slow disks were simulated twice: by a seccomp filter in the benchmark, and by the campaign's drive. The filter
needed no root, but its CPU time counted against the gate, and it would miss a flush made through `O_DSYNC` or
io_uring. The drive stays, as `plant run --flush-ms`. The flush time beside each figure is now `doctor`'s.
