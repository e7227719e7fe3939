# The independent check of 0.5.0

A model that wrote none of qgate listed the promises of the brief and the manual, and checked each against a record of real nodes under faults.
It read the product's source only to explain a finding. [Earlier checks](independent-check.md) used `tools/blackbox`, whose own faults are in [bug 1020](bugs/1020-black-box-misjudges-its-faults.md).

The first check is below. [A second](#the-second-check) has its own harness, and covers more of the product and its last fixes.

## Method
A round is 11 runs of about 45 s. Each has three nodes in namespaces, 6 cells, 18 controllers, about 180 stations, the feed, a witness and a packet recorder.
Most deadlines are 50 ms. Five runs have cores of their own, and six share a machine with a load of 30 to 90.

Up to three of 39 kinds of fault overlap: pauses, kills, stops, power cuts of one to three nodes, wipes, rollbacks of folders and of disk images, frozen disks, cuts, stalls, and 5 or 10% of lost packets.
An administrator meanwhile applies revisions of rules, limits and addresses, and kills a quarter of those commands. Wiped nodes start from their first bundles.

The checker parses the raw records itself. Each round also plants 24 faults in its own record, and a promise counts as tested only if they are caught.
On real nodes, `fence = "off"` gave 24 late writes where the fence gave none, and `repeat_window_ms = 0` gave 240 resends that ran again.

## Verdicts
The counts are those of the last round, on ce80658a: 969 faults, 298 applies, 2,081,529 writes and 965,659 polls. It passed at its first try, with fresh seeds.

| promise | evidence | verdict |
| --- | --- | --- |
| P1: logged first, unchanged and once | 1,058,545 forwarded writes; 14 power cuts of all three nodes with a lost disk | held |
| P2: on time or never | 903,315 departures timed from packets | held |
| Outcomes are true, and late writes are marked | 2,744 in doubt, 501 marks | held; see [bug 1021](bugs/1021-drops-dated-at-a-pause.md) for times |
| P3: one chain, which `verify` and the witness accept | 2,149 terms, 22 wipes, 39 rollbacks | held |
| P4: in order, and no record twice | 1,059,731 arrivals | held, apart from 48 findings of bug 31 |
| A resend doesn't run again | 996 commands were resent after they had run | held within the assumptions: 80 ran again under a new id, and 4 under the same |
| Receipts, confirmations and exceptions are true | 1,023,292, 1,055,404 and 821,341 | held |
| A poll's answer is its own, fresh and in order | 889,032 answers | held |
| P5: no write without a quorum, and polls go on | 37,163 writes and 469 polls | held |
| The chain's revision judges each write, and `apply` tells the truth | 58,046 forbidden writes | held |
| `qgate log` and the feed agree with the records | 510,276 and 1,334,054 lines | held |
| Nodes return by themselves, and one fault costs the others little | 17 single faults | held |

It doesn't cover UDP, TLS and RTU stations, logged reads, passed protocols, releases, moves, tokens, the archive or clock steps.

## Where the checker was wrong
None of the four earlier rounds passed as it first ran. Each finding was traced, and the checker then learned only that shape. They sent 1.9, 1.4, 1.7 and 2.2 million writes.

| finding | why it breaks no promise |
| --- | --- |
| A resend ran again, even at a `run_once` address. Its station had a timeout of 150 ms, and reset soon after a lost answer. | A reset within 100 ms of an answer counts as a prompt close. The manual asks for a timeout 300 ms above the device's time. |
| A retry on the same connection waited for the first answer to be repeated, and then ran. | The same assumption. The retry's own acknowledgement number shows that its station lacked the answer, so a gate could hold it back. |
| The network held a try up, and it came with or after its retry. | Assumption 90. In one case a pipeline reconnected and resent a write that was only 57 ms old, which no longer timeout would prevent. |
| An exception crossed a retry, and three tries of a forbidden write got three exceptions. | Bug 503, and each try had its own reply. |
| A record was dated 1.6 ms before its write was sent. | The checker allowed 1 ms here and 3 ms elsewhere. It now allows 3. |

Two gaps showed only when the fence was turned off and nothing failed. The checker skipped departures near any packet loss, and no fault paused a node within
50 ms of a lost write. Both are closed. A planted record had passed for proof that this check could fail.

## The scripts of old bugs
They have [a page of their own](old-bugs-scripts.md).

## The second check
The first harness was lost. Another model that wrote none of qgate built one from the manual alone, and read the source only to explain findings. It isn't in the repository.

### Method
A round is 11 runs with 50 s of faults each, on a shared machine with a load of up to 190. Each has three or four nodes in namespaces, 3 cells, 12 controllers and about 130 stations. Every deadline is 50 ms, and the disks are ext4 images in memory.
Stations speak TCP, UDP, TLS and RTU, and controllers all but TLS. A packet recorder times each write at its node, as it leaves, and at its controller.

Up to three faults overlap: pauses, kills, stops and power cuts of one to three nodes, empty, old and frozen disks, cuts in one or both directions, stalls, and 1 to 10% of lost packets.
An operator meanwhile changes rules, revokes tokens and a certificate, replaces keys, releases and moves cells, and archives. Some of those commands are killed. Two runs end by restoring the archive onto three empty disks.

Each round plants 70 faults in its own record, and all must be caught. Two more runs on real nodes must fail: one with `fence = "off"`, and one with `repeat_window_ms = 0`.

### Findings
**The promise on resends is broken,** by bugs 1262 and 1263. No round found an unlogged or late write, a lost record, a record that ran twice, or a write without a quorum.

| round | build | faults | writes sent | commands that ran again | planted faults caught |
| --- | --- | --- | --- | --- | --- |
| 1 | 8ee38411 | 399 | 1,483,977 | 1, by bug 1262 | 70 |
| 2 | f4642c34 | 365 | 1,511,100 | 1, not examined | 70 |
| 3 | 67319c8f | 350 | 1,302,394 | 11: four by 1262, one by 1263, and six not examined | 69 |
| 4 | 8d664524 | 360 | 1,674,933 | 1, not examined | 70 |
| 5 | 08e31002 | 366 | 1,632,228 | None | 70 |
| 6 | 3b59c1ec | 377 | 1,597,100 | 4, by bug 1262 | 70 |

Round 3 lost its run of moves, and so missed the planted "move not in the chain". A node wasn't started again there, probably because the harness asked for bundles of unapplied files, as it did in two later trials.

| bug | what happened |
| --- | --- |
| [1260](bugs/1260-revoked-certificate-writes.md) | A revoked certificate wrote through a node that had missed the revocation. |
| [1261](bugs/1261-new-key-and-old-disk-stop-a-node.md) | The steps for a new key left a node unable to start on an old disk. |
| [1262](bugs/1262-held-write-and-retry-both-run.md) | A write that came after its station's timeout ran, and so did its resend. |
| [1263](bugs/1263-former-holder-frees-a-resend.md) | A former holder of an address reset a connection, and the resend ran again. |
| [1264](bugs/1264-writes-dated-early-in-a-stop.md) | Two records of round 5 were dated under 2 ms before their writes were sent. |

### The last round
It ran once, with fresh seeds, after the last fix.

| promise | evidence | verdict |
| --- | --- | --- |
| P1: logged first, and unchanged | 1,341,337 writes ran: 182,722 by TLS, 152,788 by UDP and 60,656 by RTU. 74,367 were logged reads. | held |
| P2: on time or never, with true outcomes | 1,344,008 departures, 895 in doubt, 34 delayed by the network | held |
| An abandoned command doesn't run | None of 1,619 after lone cuts, and 283 of 11,017 after other faults | held only to 3 s after those |
| P3: one signed chain | 504 terms, 8 empty and 20 old disks, 720 witnessed heads | held |
| P4: in order, and no record twice | 1,341,329 arrivals | held |
| A resend doesn't run again | 333 were resent after they had run. Four ran twice, one at a `run_once` address, all with 10% of packets lost. | **broken** |
| Replies are true, and polls fresh | 1,339,906 confirmations, 90,087 refusals, 751,856 polls' answers | held |
| P5: no write without a quorum, and polls go on | 43,195 writes, 394 polls | held |
| Rules, tokens and revocations | 24,332 forbidden writes, 3,375 uses of revoked tokens, 6,315 connections with a revoked certificate | held, but a node with a lost disk answered one poll of that certificate |
| Passed connections lie within their records | 1,012 | held |
| Releases, moves, the archive and restores | 6, 11, 136 runs and 6 cells | held |
| `log`, the feed, exports and proofs agree with the chain | 3.0 million lines, 147 exports, 145 proofs | held |
| One fault costs the others little | In 16 faults, the longest gap was 137 ms with a source address, and 695 ms without. | within this check's 0.5 and 1.5 s |

It doesn't cover retrofits, buckets, `watch`, reports, `declare-lost`, upgrades or clock steps.

### Further runs, on 08e31002
- **Cuts from both peers.** Two commands ran twice in 322 cuts, against six in 244 before the fix of bug 1263. Both stations lacked ids, and resent within 9 ms.
- **Offloading and pruning.** A search found all 4,599,520 writes in order, after 15 faults of nodes and 11 killed runs of `archive`. The archive verified, also after five killed runs of `prune`. Removing a segment failed both checks.
- **`tools/blackbox lab` failed with both schedules,** at a load of 29 to 38. With `namespaces`, 6 writes were lost where none should be. With `stalls`, five outages took 112 to 212 ms against limits of 100 and 150, and in ten cases a harmless fault cost a cell 1 to 22 writes. We didn't trace those.
  Its one finding on safety, a late write without a mark, was its own mistake. The capture has that write arriving after 30.6 ms, and it had timed a later copy on the old connection.

### Where this checker was wrong
| mistake | change |
| --- | --- |
| Logged reads of different controllers had equal bytes, so they looked like repeats. | Each has its own size. |
| It took a starved controller's time of reading for a write's arrival. | It uses the packet's time, and no longer allows 50 ms more. |
| Its recorder stopped at a packet whose cable a power cut had removed. | It names the cable by the packet. |
| It wanted an end for passed UDP that hadn't been idle for 10 s. | That traffic stops earlier. |
| It wanted answers from a node that the cell had left. | Looser: only the cell's nodes count. |
| It wanted a new token to work on a node whose disk was set back during that `apply`. | Looser: the node gets 10 s, as after any old disk. |
| It started a write's deadline at a packet that had strayed to the wrong node. | Looser: TCP's repeat counts, if no other node ever owned the connection. |
| After round 1, it excused double runs that had a late try. A second model showed that this could hide others. | The excuse is gone. The eight cases that it had passed weren't examined. |

It holds abandoned commands to 300 ms only after a lone cut with five calm seconds before it, and otherwise to 3 s. In the second round, 400 ran within those 3 s, 81 of them after lost packets.
Two bursts followed a one-way cut without loss or handover, shortly after other faults. Their hosts had many connections, which the manual excepts. We didn't trace which rule let them pass, and a lone cut never repeated them.
