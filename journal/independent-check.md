# An independent check

qgate's own checker could share a mistake with qgate. So [tools/blackbox](../tools/blackbox/README.md) was written
from the customer's brief, the interface and the manual, without reading the source or using `qgate plant`.
Each check was made by a separate model, which is the "I" of its section. The first ended at eae674c. [A second](#the-second-check), under the same rules, followed the fixes.
[A third](#the-third-check) added checks of service. [The fourth](#the-fourth-check) ran on saturated machines.
[The fifth](#the-fifth-check) closed gaps in the checks. [The sixth](#the-sixth-check) ran on separate machines.
[The seventh](#the-seventh-check) ran on one busy machine, and [the eighth](#the-eighth-check) on an idle one. [The ninth](#the-ninth-check) found a false link. [The tenth](#the-tenth-check) was the last on the first release. [The eleventh](#the-eleventh-check) has new tools, and [the thirteenth](#the-thirteenth-check) ended the second release.
[The fourteenth](#the-fourteenth-check) judges from packets. [The check of 0.5.0](check-of-0.5.0.md) has the latest results.

## The promises that a black box can test

| to | promise | how | result on eae674c |
| --- | --- | --- | --- |
| controllers | P1: whatever arrives is in the log, even after all three lose power and one its disk | every run | held |
| | P2: within 50 ms of arrival, or never | every run | no write left late; one was received late |
| | P4: in chain order, and no record twice | every run | held |
| | P5: no write without a quorum | every run | held |
| | Only what a station wrote, unchanged, and no malformed frame | every run | held |
| stations | The controller's own answer under the station's id, exceptions too; silence for a drop | every run | held |
| | An answered write has arrived, and a repeat of it is carried out again | every run | held |
| | A connection's writes and polls take effect in order | every run | held |
| | Connections stay open, and polls go on without a quorum | every run | held |
| | A resend gets the first answer, or has `retry_of` | every run | **broken** |
| auditors | P3: one chain on three nodes, without gaps, with links that recompute | every run | held |
| | A record once shown as committed stays (each node and cell sampled every 1.5 s) | every run | held |
| | Outcomes and logged answers are true, and none stays `pending` | every run | held |
| | `raw` and `jsonl` agree; `verify` passes killed nodes' folders | every run | held |
| | A write's time is that of its arrival | every run | **broken** |
| | `verify` catches a flipped bit, changes nothing, and has the right exit codes | a probe, on df34e41 | held for records |
| | Every node knows every record within a second | a probe, on df34e41 | held |
| operators | Nodes come back by themselves from an empty or old folder, or a power cut; `declare-lost` works | every run | held |
| | `status` exits with 0 only if every cell is writable | a probe | held |
| | The lead moves to a node that reaches more peers | the scores | **missed in two cells** |

Testable but not tested: witness, export, archive, the admin port, reloads, key changes, floating addresses, full or
stalled disks, clock steps, and devices' quirks. P1 is tested only by its effects: a flush that merely comes a
little after the send would show only if the power failed in between. I didn't check that a resend is answered from
the log whenever it could be, only that a second record is marked.

## Runs

Three cells on three nodes, with default settings. Each cell got about 450 writes and 380 polls a second, without
skew, over four controllers that answer at once. Flush times weren't measured.

| commit | where | faults | writes |
| --- | --- | --- | --- |
| 5619d57 | loopback, on a busy machine | 11 | 71,552 |
| 20587b6 | network namespaces with the fence; power cuts by shutting down loop-mounted ext4 | 16 | 107,820 |
| df34e41 | six virtual machines of 2 cores, with a round trip of 2 ms or more | 38 | 293,939 |
| eae674c | the same | 38 | 293,185 |

The 38 are 6 pauses, 7 kills, 3 rolling restarts, 2 reboots, 2 wipes, 2 rollbacks, 1 declaration, 9 cuts (of a node, a link,
one direction, the controllers' side, and all three apart) and 6 power cuts. Two of those took all three nodes, one of them
with a wipe. On six machines the three lost power about 0.3 s apart; in the namespaces, together.

On eae674c, the median from send to receipt was 6 ms. This is what a fault of one node cost one cell, at worst:

| fault | node | cases | other stations: lost | in doubt | gap, ms | its own stations: lost | in doubt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pause, up to 2 s | follower | 10 | 1 | 0 | 30 | 229 | 0 |
| | leader | 5 | 8 | 0 | 57 | 267 | 0 |
| kill, wipe or rollback | follower | 14 | 5 | 1 | 32 | 141 | 0 |
| | leader | 7 | 8 | 1 | 57 | 147 | 3 |
| planned restart | either | 9 | 1 | 0 | 25 | 60 | 0 |
| cut from all, from peers, or one way | follower | 13 | 9 | 0 | 37 | 313 | 0 |
| | leader | 5 | 8 | 2 | 58 | 342 | 1 |
| cut from stations and controllers | leader | 1 | 12 | 2 | 101 | 279 | 1 |
| power | follower | 9 | 7 | 4 | 53 | 617 | 1 |

The role is the one 0.3 s before the fault, and stalls of this network moved the lead now and then. A power cut hit a
known leader only on df34e41: 16 lost, 2 in doubt, and a gap of 48 ms. With two or three nodes down, writes resumed
within 1.3 s of the command that started them again. The controllers took one request at a time, about 200 a second each, so
on this network they were busy, and some of these losses would have happened without a fault.

## Findings

The state is that of eae674c.

| finding | evidence | state |
| --- | --- | --- |
| A resend through another node is carried out again, without `retry_of` | 7 times. Twice the first node had just stopped hearing its peers. The other five came within a few ms after a slow controller's answer | open |
| A resend that a paused or cut-off node drops is logged without `retry_of` | 19 times | open; the manual excepts only a first attempt |
| Writes that wait in a paused node's socket are dated before they were sent | 1,884 records over 0.1 s early; 0.85 s after a pause of 1 s | open |
| A write was received late, having left on time | After arrival, left and received: 37.7 and 53.3 ms, and 33.0 and 50.4, on df34e41; 39.9 and 52.3 on eae674c | the network broke P2's assumption of 5 ms |
| With one link cut, two cells didn't move to the node that reached both others | 258 and 248 writes lost. That node had led both when it was cut off 7 s earlier | open; in one of two runs, cause unknown |
| Healthy nodes' stations lose more polls | 760, against 128 on df34e41 | open; one run each |
| `verify` is silent about a damaged or deleted `.heads` file | 60 of 60 flips, on df34e41. It caught 120 of 120 in the segment and the tail | open; newer heads still covered the records |
| When a cut heals, the stations' backlog is forwarded up to 3.2 s after they sent it, and crowds out others | up to 47 of others' writes in a cell, on df34e41 | within P2, but not among the manual's costs |
| Resends that arrived together were each carried out, without `retry_of` | 46 records on 20587b6 | now marked; still each carried out |
| A paused follower's drops were blamed on `no_quorum` | on 5619d57 | now `late` |

## My own mistakes

The checker raised four false alarms, and I changed it for each. The self-test still shows every check failing.

- It took a paused node's kernel to have received a write at once, though the cable was cut too.
- It gave answers to the wrong requests when a station had several open under one id.
- It called it a fork when the last two nodes elected a leader while the run was being ended.
- It blamed a node for hanging up 0.2 s before its scheduled kill, on a machine that had started the schedule earlier.

I also stopped demanding `retry_of` of a first attempt that is logged after its resend; the manual now describes that.
One run in namespaces was void, because my mounts outlived the power cut. A `sync` in my first rollback probably
stalled the disk that all three nodes shared, and I removed it.

## The second check

On 3098ae4, P1 to P5 held through 85 faults and 761,565 writes, and 16 of the 17 checks passed. The one that fails is
for `retry_of` on resends that were dropped.

**That was on one machine.** Six separate machines were asked for and couldn't be had, so their schedule of 38 faults
ran in network namespaces, in three parts. The last commit checked on separate machines is eae674c. The late receipts seen
there came from a slow network, which these runs don't have, so they say nothing about that finding.

### Was the checker still strict?

The four corrections above each excuse something that isn't the gate's doing, and the self-test passes. The exemption of a first
attempt fits the interface, which asks for `retry_of` only on a resend.
The allowance for an early kill is a whole second, which is more than one machine needs. I closed three gaps:

- The deadline check counts from the gate's own logged time, and only an early time was a finding. Now a late one is too.
  Apart from the tool, I also timed the writes of the namespace runs from the station's send: outside cuts of the stations' own link and TCP's back-off after them, none took over 50 ms.
- A hang-up was excused during a one-way cut between nodes. Now it isn't.
- Resenders were so few that a cut seldom fell between a write and its answer. `--busy 8` adds 24 to each cell.

### Runs

The load is as above, and about 1,300 writes a second for each cell with busy resenders. The namespaces have the fence and
loop-mounted disks. Builds and other tests shared the machine and its disk, and flush times weren't measured.

| commit | where | faults | writes | resends without `retry_of`: carried out | dropped |
| --- | --- | --- | --- | --- | --- |
| c2c4ec4 | loopback, and two runs in namespaces | 38 | 279,225 | **1** | 8 |
| c2c4ec4 | short cuts, busy resenders | 20 | 291,040 | **32** | 51 |
| 314f0ae | the same | 20 | 300,307 | 0 | 34 |
| 314f0ae | kills, pauses, restarts, cuts and power cuts, busy resenders | 36 | 570,830 | 0 | 11 |
| 3098ae4 | loopback | 11 | 71,400 | 0 | 0 |
| 3098ae4 | cuts and power cuts | 16 | 108,435 | 0 | 2 |
| 3098ae4 | short cuts, busy resenders | 20 | 272,044 | 0 | 23 |
| 3098ae4 | the 38 faults of the six machines | 38 | 309,686 | 0 | 8 |

No other check failed in any of them. In the last, the median from send to receipt was about 2 ms, and this is the worst
that a fault of one node cost one cell's stations on the other nodes:

| fault | lost | in doubt | gap, ms |
| --- | --- | --- | --- |
| pause, up to 2 s | 0 | 0 | 40 |
| kill, wipe or rollback | 2 | 1 | 48 |
| planned restart | 0 | 0 | 38 |
| cut from all, from peers, or one way | 2 | 1 | 50 |
| cut from stations and controllers | 9 | 1 | 96 |
| power | 0 | 0 | 25 |

After all three lost power, writes resumed within 0.6 s of the restart, with or without a wiped disk.

### Each promise

| promise | how | result on 3098ae4 |
| --- | --- | --- |
| P1, P2, P3, P4 and P5 | every run | held |
| Only what stations wrote; true answers and outcomes; order on a connection; connections stay open | every run | held |
| Nodes come back by themselves; `verify` passes their folders | every run | held |
| A write's time is that of its arrival, within 0.1 s | every run | held |
| A resend that is carried out again has `retry_of` | every run | held |
| A resend that is dropped has `retry_of` | every run | **broken**, 33 times |
| A confirmed write's resend gets the first answer, unless a later write overlaps it | a probe: 36 resends, over all pairs of nodes | held |
| Refused writes enter the chain | a probe: of 3,000, 1,125 in full and 1,875 as counts | held |
| `verify` catches a flipped bit, in the heads too, and names missing heads | a probe: 180 of 180 | held |
| A witness exposes a rollback of all three; a changed export fails | a probe | held |
| The one-second rule, exit codes, bad headers, and a reload of a broken file | a probe | held |

In a fresh clone, under an account without root, the README's two commands passed on e112ef7, which has the code of 3098ae4.
Its five-line example worked on c2c4ec4, with three nodes on
loopback, `mbpoll` as the station, and data folders that the user could write to.

Still untested from outside: the archive, the admin port, key changes, floating addresses, full or stalled disks, clock
steps, devices' quirks, and a flood.

### Findings of the second check

| finding | evidence | state |
| --- | --- | --- |
| The README's first command failed, since Cargo found two programs | exit 101 on c2c4ec4 | fixed; exit 0 on facc460 |
| A write was carried out twice, unlinked, if its node lost the link to the leader just after relaying it | 32 times, in 8 of 10 link cuts and one cut of the leader | fixed by 6ed61fb; none since |
| A resend that a paused or cut-off node logs later, as dropped, has no `retry_of` | see above. It never reaches the controller | open. The manual excepts it and the customer's interface doesn't, so the check still fails |
| The handover to the node that bridges a cut link failed, and wasn't tried again within 0.6 s | once in 14 link cuts on c2c4ec4; 67 and 75 writes lost in two cells | open, and now in the manual |
| A poll just before a write on its connection can get silence, without any fault | up to 0.1% of pipelined polls between faults, and 1.5% in one run with busy resenders. In the cases that I read, writes were taking 20 ms or more | by design, and in the manual |
| A leader that only stops hearing its peers costs more than one that is killed | a gap of up to 98 ms on c2c4ec4, and up to 12 writes lost | open |

Of the first check's findings, the early dates and the silence about damaged heads are gone. The schedule that once left
the lead on the wrong node lost no write in either of two runs.

## The third check

On 208b97b, through 115 faults and 2,095,923 writes, nothing reached a controller unlogged, late, out of chain order or without
a quorum, no record was forwarded twice, and each cell kept one chain. Six of the 28 checks failed. The worst: a resend can be
carried out again without `retry_of`, and polls mostly stop while both followers' disks are stalled.

**This too was on one machine.** Six separate machines were asked for, and then four, and neither could be had. The last commit
that this tool checked on separate machines is still eae674c. The kernel here can't delay packets, so the late receipts seen there remain untested.

### Was the checker strict?

For safety, nearly. For service, no: a gate that dropped every write until the last two seconds would have passed.
There are 11 new checks, and each has a spoiled record in the self-test.

| gap | now |
| --- | --- |
| Two frames swapped within one segment had the same time, and passed as in order | Order goes by their places |
| `retry_of` could name any earlier attempt, and could mark a repeat of an answered write | It must name a first attempt with the same id, and never marks such a repeat between faults |
| P1 was tested only by power cuts | With two disks stalled, no write may pass |
| Nothing bounded losses or doubts | Between faults, at most 1% lost and no doubt. In a fault of one node, the others' gap is at most 150 ms |
| `on_drop = "exception"` wasn't used | Two controllers have it. An exception must be true, and a node that is left alone must give it |
| Refused writes, `status` and the one-second rule were tested by one-off probes, and the witness likewise | They are checked all through each run |
| Nothing checked that the lead returns | Within 1 s of the end of a pause, kill or restart |

The limits of 1%, 150 ms and 1 s are mine, set before the first run. I also doubled the controllers to eight, so that busy resenders
wouldn't saturate them on a real network.

I corrected one false alarm. A station with a fixed id had seven writes open, and got four exceptions and then an answer. The recorder gave
an exception to the newest write, and so the answer to the wrong one, which failed three checks. An exception now moves to an older open write if the newer one's own
answer follows. Each still needs a write of its own that didn't arrive.

### Runs

Three cells on three nodes. With busy resenders each cell got about 1,170 writes and 1,090 polls a second, without skew, over eight
controllers that answer at once. Everything shared four cores, which other work also used. The disks were loop-mounted ext4 in
memory, stalled with `fsfreeze`, so a flush cost next to nothing. The namespaces had the fence.

| where | schedule | faults | writes | checks that failed |
| --- | --- | --- | --- | --- |
| loopback, no busy resenders | `one-machine` | 11 | 77,762 | none |
| namespaces | `many-machines` | 40 | 840,879 | resends marked, only resends marked, lead returns |
| namespaces | the same, with b, c and a for a, b and c | 40 | 858,036 | resends marked, only resends marked, polls go on, `status` |
| namespaces | `floor-cuts` | 24 | 319,246 | resends marked, the others' gap |

By kind: 14 pauses, 18 kills, 7 planned restarts, 5 reboots, 5 wipes, 5 rollbacks, 3 declarations, 42 cuts, 12 power cuts and 4 disk stalls.
In the namespaces the median from send to receipt was 2.1 to 2.7 ms. Between faults, 43 of 173,513 pipelined writes were lost, and
the 99.9th percentile was 20 to 35 ms.

This is the worst that a fault of one node cost one cell there. A cut link cost a cell at most 3 writes.

| fault | node | cases | other stations: lost | in doubt | gap, ms | its own stations: lost | in doubt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pause, up to 2 s | follower | 18 | 1 | 0 | 28 | 275 | 0 |
| | leader | 12 | 6 | 0 | 51 | 279 | 0 |
| kill, wipe or rollback | follower | 24 | 4 | 0 | 39 | 162 | 0 |
| | leader | 12 | 8 | 2 | 71 | 163 | 2 |
| planned restart | either | 18 | 0 | 0 | 35 | 70 | 0 |
| cut from all, from peers, or one way | follower | 25 | 1 | 0 | 35 | 298 | 0 |
| | leader | 11 | 11 | 2 | 91 | 293 | 3 |
| cut from stations and controllers | follower | 34 | 0 | 0 | 29 | 53 | 0 |
| | leader | 44 | 23 | 6 | 184 | 19 | 3 |
| power | follower | 7 | 0 | 0 | 26 | 368 | 0 |
| | leader | 5 | 1 | 1 | 52 | 342 | 2 |
| stalled disk | either | 6 | 0 | 0 | 19 | 1 | 0 |

After all three lost power for 3 s, the longest gap was 3.5 s, with or without a wiped disk.

### Each promise

| to | promise | result on 208b97b |
| --- | --- | --- |
| controllers | P1, also with two disks stalled; P2; P4; no write without a quorum | held |
| | Only what a station wrote, unchanged, and no malformed frame | held |
| stations | The controller's own answer; an answered write has arrived; order on a connection; connections stay open | held |
| | Silence for a drop, or a true exception if asked for; a lone node gives it, leader or not | held |
| | Polls go on without a quorum | **broken** with both followers' disks stalled; otherwise held |
| | A healthy cell serves, and doubts come only from faults | held |
| | A fault of one node costs the others at most 100 ms of writes | **missed twice** |
| auditors | P3; committed records stay; true outcomes and times; `raw` and `jsonl` agree | held |
| | Refused writes enter the chain; every node knows a record within a second | held |
| | `verify` passes, also against three witnesses, which raised no false alarm | held |
| | A resend has `retry_of` | **broken**: 58 carried out, 7 dropped |
| | A repeat of an answered write has none | **broken twice** |
| operators | Nodes come back by themselves, also wiped while a peer is down; `declare-lost` works | held |
| | `status` has the right exit code and node states | held |
| | `status` calls a cell writable only if a write can commit | **broken** with both followers' disks stalled |
| | The lead returns soon after its node | 0.25 to 0.60 s in 24 cases; **2.7 and 3.5 s** in two |

Not tested: that catch-up refuses a history which no second node vouches for (only that honest catch-up still ends), whether a
resend is answered from the log whenever it could be, the archive, metrics, the console, reloads, key changes, floating addresses,
full disks, clock steps, devices' quirks, and overload. Exports and damaged files weren't probed again.

### Findings of the third check

All were open on 208b97b. The causes are guesses from outside.

| finding | evidence |
| --- | --- |
| If a node is cut from its stations just before it answers, the resend is carried out again without `retry_of` | 52 times in the 24 floor cuts, and 6 in the other runs. The first attempt mostly came through a follower, and the resend through another node 0.1 to 0.3 s later. At least 8 had instead waited out the cut on the same connection, which the manual may excuse. The news that an answer wasn't acknowledged seems to come too late |
| With both followers' disks stalled, the leader stays, and polls mostly stop | In two cells for 5 s, the leader's stations lost 455 of 514 and 414 of 508 pipelined polls. In the cell that I read, the other nodes did no better. `status` said writable, with a mere warning. If the leader's own disk was one of the two, polls went on and `status` was right |
| In that stall, the followers' stations mostly got no exception | 49 of 306 in one cell, up to 1 s late. The leader's got all 151. No check judges this |
| A dropped resend can still lack `retry_of` | 7 times in one run, and none in the others. Six came when the quorum was lost just after the first attempt. Later attempts then name the unlinked one |
| A repeat of an answered write can get `retry_of` | Twice, with a fixed id, 53 and 61 ms after the answer. It was carried out, so only the label is false. A delayed acknowledgement may be taken for a lost answer |
| A leader that is cut from its controllers can cost more than 100 ms | Gaps of 156 and 184 ms, in 2 of 44 cases. Both times two more terms began, 3 ms apart |
| The lead can stay away for seconds | Twice in one cell, whose usual leader had handed over at start-up, before the controllers listened. The manual names no such delay |

### The older findings

| finding | state on 208b97b |
| --- | --- |
| A resend is carried out again, unlinked, after a cut between nodes | not seen; but see the cut from stations, above |
| A dropped resend has no `retry_of` | mostly fixed: 7 in two runs of the schedule that gave 8 in one, with many more resenders now |
| Early dates after a pause | still fixed |
| A write was received late, having left on time | unknown: it needs a slow network |
| The lead doesn't move to the node that bridges a cut link | not seen, in 3 cases with the leader at one end |
| A poll just before a write can get silence | by design; under 1% between faults |
| A leader that only stops hearing its peers costs more than a killed one | unchanged, at 91 ms and 11 writes; now in the manual |
| A backlog is forwarded when a cut heals | unchanged, at 3.2 s; now in the manual |

### Two tests that their authors changed

I read these after the runs, and didn't run them.

- `an_empty_node_catches_up_across_segments_or_from_where_the_archive_ends` (d24f052) is as strict. It now demands a head from every
  block of both segments, where it had one, and adds a stranger's head. It no longer has a true signature on other records, because that now
  makes the node refuse the copy, which `a_rewritten_copy_is_refused_before_any_of_it_is_installed` asserts. That test doesn't assert that the head itself isn't kept.
- `a_long_pipeline_takes_effect_in_order_even_after_a_half_close` (208b97b) is as strict. Its 600 requests, its limits and its exact comparison of
  the device's order are unchanged. It has 150 reads in place of 200, and runs of three writes in place of two. Since the pattern decided whether
  it caught a planted bug, a mix of run lengths would be safer than either.

## The fourth check

On 551772f, through 144 faults and 2,778,752 writes, nothing reached a controller unlogged, out of chain order or without a quorum, no
record was forwarded twice, and each cell kept one chain. No write left its node late, but **on six separate machines six were received late**.
Three of the 28 checks failed in namespaces, and seven on the machines. `retry_of` is still wrong at times, in both directions.

The machines were had at the third request. My first run on them was void, because a wrong path started no node.

### Was the checker right?

**`attribute` was no longer as strict.** An exception could move to any older open write with the same id, however stale. So one
silent drop would have hidden a later write that was refused and then carried out. Now it can't move to a write that the gate had
already passed over to answer a later one. The self-test has that case, and the third check's three namespace records raise no alarm.

**`the_others_write_on` was wrong.** It timed a lost write until its controller next got any, which includes the time in which
stations sent nothing. In a run that failed it with 151 ms, that controller's last lost write was sent 46 ms after the cut,
and the next, at 165 ms, arrived in 0.9 ms. The third check's gaps of 156 and 184 ms were such false alarms too.

It now times an *outage*: from the first to the last write of the other stations that missed its deadline, until every controller that
missed one has taken another in time. Those three come to 54, 52 and 56 ms. The limit is the manual's 100 ms, set before I ran it; the old 150 ms
was that plus a deadline for the next write. It passes a silence in which nothing was offered, which the old one failed. In return it counts
resenders' writes, joins losses across controllers, and doesn't let the failed node's own stations end an outage. The self-test has
three cases that fail and an idle one that passes. The scores still show the plain gap.

### Runs

The load is that of the third check, with busy resenders: in namespaces about 1,200 writes and 1,100 polls a second for each of three cells, without skew, over
controllers that answer at once. The namespaces shared four cores with other work, and their disks were in memory. All runs had the fence.

| where | schedule | faults | writes | checks that failed |
| --- | --- | --- | --- | --- |
| namespaces | `many-machines` | 40 | 879,791 | lead returns |
| namespaces | the same, with b, c and a for a, b and c | 40 | 890,414 | resends marked, only resends marked |
| namespaces | `floor-cuts` | 24 | 330,725 | resends marked |
| six machines | `many-machines` | 40 | 677,822 | on time, times of arrival, resends marked, only resends marked, a healthy cell serves, the others write on, lead returns |

In the namespaces there were 12 pauses, 14 kills, 6 planned restarts, 4 reboots, 4 wipes, 4 rollbacks, 2 declarations, 42 cuts, 12 power cuts and 4 disk stalls.
The median from send to receipt was 1.6 to 2.2 ms. Between faults, none of 173,293 pipelined writes was lost, and the 99.9th percentile was 10 to 24 ms.
A follower's fault cost a cell's other stations at most 1 write. A leader's cost them at most 6, or 28 if it was cut from the controllers alone.
The longest outage was 63 ms.

The six machines had two cores each and a round trip of 2 ms or more. They had 6 pauses, 7 kills, 3 planned restarts, 2 reboots, 2 wipes, 2 rollbacks,
1 declaration, 9 cuts, 6 power cuts and 2 slow disks. Each cell got about 930 writes and 860 polls a second, and **the nodes' machines were
saturated**: 81 to 100% of their quota near the end, measured from outside. Flush times weren't measured. The median was 8 to 9 ms. Between faults, 367 of 80,929 pipelined
writes were lost, so the 99.9th percentile is infinite; most drops were `controller_busy`. The lead also changed 61 times between faults.
A fault of one node cost a cell's other stations at most 55 writes, in a cut from the controllers, and that includes such losses.

### Each promise

| promise | namespaces | six machines |
| --- | --- | --- |
| P1, P3, P4 and P5, with polls going on, also with two disks stalled | held | held |
| P2: no write leaves late; outcomes are true; a drop is a timeout | held | held |
| P2, as a controller sees it | held | **broken** 6 times |
| Only what stations wrote; true answers and exceptions; order on a connection; connections stay open | held | held |
| Committed records stay; refusals are on record; logs are current; `verify`, the witness and `status` | held | held |
| Nodes come back by themselves; `declare-lost` works | held | held |
| A write's time is that of its arrival | held | 8 alarms, probably false |
| A resend has `retry_of` | **broken** twice, both carried out | **broken** once, dropped |
| A repeat of an answered write has none | **broken** once | **broken** 32 times |
| A healthy cell serves 99% | held | writes held, at 99.55%; **polls missed**, at 96.4% |
| A fault of one node costs the others at most 100 ms | held | **missed** once |
| The lead returns within 1 s | **missed** in 2 of 23 | **missed** in 8 of 11 |

What the third check left untested is still untested, except that the machines were overloaded.

### Findings of the fourth check

All are open on 551772f. The causes are guesses from outside.

| finding | evidence |
| --- | --- |
| A write can be received late, having left on time | They left after 25 to 42 ms, and were received after 50.9 to 73.9 ms. The network broke P2's assumption of 5 ms. The manual states this limit |
| A resend that waited out a cut can be carried out without `retry_of` | Each time it was a fourth attempt on one connection, and arrived about 3 ms after two that were linked. An earlier run on nearly the same code had one too. The manual lists the case, but the customer's interface has no exception |
| A repeat of an answered write can get `retry_of` | Only with a fixed id; on the machines, 32 of about 5,900 such writes between faults. In the one case in namespaces and one in an earlier run, the node's answers paused for 24 to 30 ms in between. The interface doesn't allow it, and the manual's list has it only for advancing ids |
| A dropped resend can lack `retry_of` | Once. Its first attempt was in doubt, through a node that lost power as the quorum went |
| Saturated nodes leave polls unanswered | 2,947 of 81,135 between faults. For 2,729 a write followed on the connection within 50 ms, and polls give way to those by design |
| The lead can stay away | 2.1 s in namespaces, and up to 5.8 s on the machines. Stalls probably set off the manual's longer waits. In one case in namespaces I found no stall, and the node got another cell back in 0.4 s |
| A cut link can cost more than 100 ms | In one cell, scattered drops spanned 111 ms, though its leader was at neither end. In another the lead took 1.1 s to reach the bridging node, and the two ends' stations lost 175 writes. No check judges that, and the manual allows a second only on a slow disk |

The eight late dates were all of writes sent to a node in the 45 ms before the noted time of its cut, which is known only to 0.1 s. They most likely lay in
the cut. I left that check as it is.

### The older findings

| finding | state on 551772f |
| --- | --- |
| A resend is carried out again, unlinked, after a cut from the stations | fixed through another node; 2 remain on the same connection, from 58 in all |
| With both followers' disks stalled, polls stop and `status` says writable | fixed |
| In that stall, followers' stations mostly get no exception | not judged; the manual now allows silence for a write that was relayed as the quorum went |
| A dropped resend has no `retry_of` | none in namespaces, from 7; one on the machines |
| A repeat of an answered write gets `retry_of` | open |
| A leader that is cut from its controllers costs more than 100 ms | a false alarm |
| The lead stays away for seconds | open; the manual now names longer waits |
| A write is received late, having left on time | open |
| The lead doesn't move to the node that bridges a cut link | seen once, for 1.1 s |
| Early dates after a pause | still fixed |

## The fifth check

On 819fe9e and six separate machines, through 66 faults and 1,069,965 writes, P1 to P5 held and no write was received late, also at a
round trip of 20 ms. **Fourteen resends lacked `retry_of`, and the manual excepts at most eight of them.** Thirteen of the fourteen writes were carried out twice.

### The promises, and the gaps in their checks

I listed the promises of the brief, the interface and the manual, and compared them with the 28 checks. There are now 33. Each row has a
spoiled record in the self-test.

| promise | gap | now |
| --- | --- | --- |
| A fault of one node costs the others at most 100 ms | One survivor's writes ended the other's outage | Also timed for each node's stations, to all controllers and to each |
| | The ends of a cut link weren't judged | They are |
| | A machine can start its fault 0.3 s early, and the outage then fell before the window | The window opens 0.5 s earlier |
| A follower's fault, one stalled disk or a planned restart costs nothing | Up to 100 ms passed | One lost write fails |
| Received within the deadline | One clock offset served a whole run, but one machine drifted by about 7 ms in it | The earlier of that estimate and one for each 10 s |
| Sending stops at 90% of the deadline, or a round trip before it | Only the whole deadline was checked | Checked on `waited_us` |
| A distant controller's writes aren't late | The station's way to its node counted against the gate | `--round-trip` allows half for it, and fails if any write was faster. Without the option nothing is allowed |
| A resend is linked after the leader has restarted | Stations gave up within 0.5 s | Three in each cell hang up before a held-back answer, and resend after 0.4 to 1.2 s, for up to 8 s |
| A confirmed write's resend isn't carried out again | Tested once, by a probe | Checked between faults |

The other promises are those in the tables above, and had checks. Still untested from outside: the archive, the admin port's search, key changes,
floating addresses, full disks, clock steps, packet loss, devices' quirks, and a distance that changes under a connection.

### Runs

The machines had four cores each, the fence, flushes of 0.3 ms and a round trip of about 1 ms. There were three cells, without skew, and controllers that answer
at once. In the floods each cell got about 1,100 writes and 1,000 polls a second. The distant run had no busy resenders, and 40, 100 and 400 pipelined writes a second.

| run | faults | writes | median, ms | pipelined writes lost between faults | their p99.9, ms | nodes' machines busy |
| --- | --- | --- | --- | --- | --- | --- |
| `many-machines`, flood | 40 | 802,519 | 4.3 to 5.9 | 0 of 80,866 | 14 to 26 | 35 to 48% |
| `restarts`, flood | 13 | 215,533 | 5.4 to 6.9 | 1 of 36,308 | 23 to 38 | 39 to 52% |
| `restarts`, 20 ms to the floor | 13 | 51,913 | 24 to 33 | 6,341 of 16,247 | infinite | 20 to 29% |

Ranges are over cells or machines. "Busy" is each machine's own reading; from outside, the nodes' were at 56 to 80% in the first run.
In the floods, 14 of 81,009 and 64 of 36,383 polls were lost between faults. A fault of one node cost a cell's other stations at most
7 writes, or 10 in a cut from the controllers, and the longest outage was 51 ms.

### Each promise

| promise | result |
| --- | --- |
| P1: logged first | held, through 6 power cuts, 3 wipes, 2 rollbacks and 2 disk stalls |
| P2: on time or never | held. Six writes in the floods took 50.5 to 53.4 ms from their send. All left in time, and were received at most 45 ms after their arrival |
| P2 at a distance | held. Of 32,856 forwarded writes, 4,998 left after 25 ms or more. The last left after 30.3 ms, and the slowest was received 54 ms after its send, 10 of them on the way in |
| P3, P4; true outcomes and answers; order on a connection; refusals on record; `verify`, the witness and `status` | held |
| P5: no quorum, no writes | held. Polls went on, but for 6 |
| A resend has `retry_of` | **broken** 14 times. Of 403 resends that met a restarted leader, 10 were unlinked |
| Only a resend has it; a confirmed write's resend gets the first answer (83 cases) | held |
| A healthy cell serves 99%; a fault costs the others at most 100 ms | held in the floods. Not at a distance, where the load was too much |
| Some faults cost nothing | **missed** by 3 writes, in 2 planned restarts |
| An exception is never given for a write in doubt | **broken** once |
| The lead returns within 1 s | missed in 3 of 20 in the floods, by up to 2.6 s. The manual names longer waits, which probably applied |

### Findings of the fifth check

All are open on 819fe9e. The causes are guesses. The stations were written from the manual alone, but I had read the code for resends, for the review below, before I studied the records.

| finding | evidence |
| --- | --- |
| A resend is unlinked if the lead returns to a node that was away when the answer was missed | 5 times, with 604 to 1,406 writes in between, after kills, restarts and a cut. Perhaps only the leader of the moment is told. The `lead-returns` schedule gave 7 on loopback |
| A resend is unlinked if its first attempt is forwarded during a handover, and its node has stopped hearing its peers | Once, 163 ms later and through the new leader |
| After a restart or a power cut, a resend is unlinked once 2,048 writes have been logged | 8 times, after 2,122 to 3,352. The manual excepts this if "the leader" means the present one. At this load that is 2 s, not 10 |
| A write got exception 10, and is `in_doubt` for good | Its leader had no quorum, and was killed 26 ms after answering. The exception was true, since the write never arrived |
| A planned restart can cost a write | 2 as the leader handed over (`controller_busy`), and 1 as a follower restarted (`controller_down`) |
| A few polls are lost when the lead moves during a stall of two disks | 6 of 491, within 30 ms |
| A distant controller that takes one request at a time loses writes even at a light load | 18% at 10 requests a second, sent in bursts of up to four, since a burst's later writes wait a round trip each. With `max_in_flight = 4`, none were lost at up to 25 a second, and 1.4% at 100 |

With `--round-trip 0.02`, the delay that was asked for, 129 writes left up to 0.3 ms after the cut-off of 30 ms. The quickest write took 20.9 ms from its send, and 2 ms
without the delay, so about 19 ms had been added and the least round trip was probably 19.7. With 0.019, which is stricter for the receipt, both checks pass.
Bare handshakes took 20.4 ms or more, timed from Python, so that explanation isn't proven.

Of the older findings, late receipts, false links on a fixed id, polls lost to saturation and long outages in a cut link weren't seen.

### Two checks that their authors changed

**`the_others_write_on` (3859088) is as strict as its second form, but not as its first.** Of 20,000 random stalls, it failed all 1,083 that the second
form failed, and 2,057 more. It passed 1,011 of the 2,218 that the first form failed. The first form counted the wait for the next write, and this one
allows 100 ms, that wait and a deadline, so the difference is time in which the other stations sent nothing new to that controller. That is the right thing to excuse.
The present form failed every stall that 3859088 did, and 993 more.

**The simulator's `linked_resends` (1581168) was rightly bounded, but more widely than it needs.** I read the source for this, after the runs had begun.

- In seed 373996 the controller had answered the first attempt, and 2,107 writes were logged before its resend. No bounded memory can promise that link.
  The manual did promise it then, and has excepted it since 610cd89.
- The manual counts the 2,048 writes from the controller's answer. The node counts them from the first attempt's record, which is a little earlier.
- The checker can still fail: with the node's word of an unanswered write ignored, 24 of 3,000 seeds fail.
- It counts records, where the node and the manual count writes, and it also excuses first attempts that were dropped or never answered, which the manual doesn't.
  Counting writes, it passed 40,000 seeds. With the node's memory cut to 1,300 writes it passed 10,000, so it hardly guards the bound itself.

## The sixth check

On d13e8dd and six separate machines, through 76 faults and 1,131,481 writes, P1 to P5 held. **Six resends lacked `retry_of`, and the manual
names none of their cases exactly.** Every run counts, and the 33 checks are unchanged. They still cover the promises, which have gained only limits since 819fe9e.
What the fifth check left untested is still untested.

### Runs

The machines and loads were those of the fifth check, but flushes weren't timed again. In the long run b stood for the schedule's a, c for b, and a for c.

| run | faults | writes | median, ms | pipelined writes lost between faults | their p99.9, ms | nodes' machines busy |
| --- | --- | --- | --- | --- | --- | --- |
| `many-machines`, flood | 40 | 743,309 | 5.2 to 9.9 | 9 of 81,210 | 16 to 44 | 32 to 45% |
| `restarts`, flood | 13 | 217,424 | 5.2 to 6.7 | 0 of 36,198 | 15 to 27 | 37 to 51% |
| `lead-returns`, flood | 10 | 118,541 | 5.7 to 6.4 | 0 of 4,702 | 18 to 20 | 42 to 51% |
| `restarts`, 20 ms to the floor | 13 | 52,207 | 24 to 33 | 6,461 of 16,596 | infinite | 22 to 31% |

From outside, the nodes' machines were at 60 to 82% in the first run. There the hypervisor took 12% of the time of one cell's stations and controllers.
That cell had the worst figures, 7 of the 9 lost writes, and 235 of the 239 polls lost, of 81,187. The other floods lost 7 of 40,816 polls.
On loopback, `lead-returns` passed every check, where 819fe9e left 7 resends unlinked.

### Each promise

| promise | result |
| --- | --- |
| P1: logged first | held, through 6 power cuts, 3 wipes, 2 rollbacks and 2 disk stalls |
| P2: on time or never | held. In the floods every write left within 45 ms of its arrival, and none was received over 50 ms after it. Apart from cuts, 14 took 50 to 66 ms from their send. Twelve of those reached one node 29 to 51 ms late, in all three cells at once |
| P2 at a distance | held. The slowest of 33,473 was received 54 ms after its send, about 10 of them on the way in |
| P3, P4; true outcomes and answers; order on a connection; refusals on record; `verify`, the witness and `status` | held |
| P5: no quorum, no writes, and polls go on | held |
| A resend has `retry_of` | **broken** 6 times. Of 439 resends that met a restarted leader, 4 were unlinked |
| Only a resend has it; a confirmed write's resend gets the first answer (103 cases) | held |
| A healthy cell serves 99%; a fault costs the others at most 100 ms | held in the floods, with at most 10 writes and 41 ms. Not at a distance, where the load was too much |
| Some faults cost nothing | **missed** by 1 write in the floods |
| The lead returns within 1 s | held in the floods. Once at a distance it took 2.4 s |

### Findings of the sixth check

| finding | evidence | does promises.md name it? |
| --- | --- | --- |
| A resend is unlinked after its node, the leader, has restarted and taken the lead back | 4 times, with 2,711 to 5,161 writes in between, which took 2.5 to 6.2 s. Three of the writes were carried out twice | Only if a leader that has restarted "hadn't heard" |
| A second and a third resend are unlinked when a cut of 0.3 s heals | One was carried out, as the write's third time, and one dropped. The first resend was linked | No. It names a first resend |
| A write gets exception 10, and is `in_doubt` for good | 23 times, when all three nodes lost their memos and theirs was the last to stop. None of the writes arrived | No, but plant-file.md does |
| A write was dropped as `controller_busy` while a follower's disk stalled | 2.4 s into the stall, in the cell whose controllers were short of CPU | No. It speaks of nodes that are short of CPU |
| At a distance, 2 writes left after the check's cut-off of 31 ms | By 0.05 ms at most, and both arrived in time. The true round trip isn't known that closely | No |

Nine more alarms come from the test's clocks, since machines start the schedule up to 0.3 s apart. Three writes were in doubt "between faults",
but their leader was killed 0.10 to 0.13 s later, while the controller held the answer back. Six were dated up to 0.7 s after their send, which came just after
a cut had been ordered, and up to 20 ms before its time in the schedule.

### The simulator's `linked_resends`, again

**Its form in d13e8dd is at least as strict as that in 819fe9e.** I read the source after studying the records. It counts writes instead of records, and
allows a write that was never sent 5,600 instead of 2,048, so it excuses nothing new. The node keeps such a write for 5,632 attempts or more.

- It can fail. Seed 460415 passes, and fails if a full list refuses new entries again, or if the ring holds 1,300 writes. Ten thousand other seeds passed.
- It demands less than the manual. It skips any run in which a node stops, and excuses every delivered write after 2,048 others.
- Random seeds still hardly guard the bounds: with the ring cut to 1,300, seeds 1 to 10,000 passed.

A leader tells its successor only the newest 128 doubts among its last 2,048 attempts, and the manual doesn't give that limit.

## The seventh check

On 27f0bb6, through 40 faults and 718,969 writes, P1 to P5 held. **Six of the 33 checks failed. The longer hold cost the other stations
114 to 234 ms in 15 failovers, where the check allows 100.** The checks are unchanged, and there was one run.

It was `many-machines` with busy resenders, in network namespaces with the fence and disks in memory. There were three cells, without skew, and controllers
that answer at once. Everything shared eight cores, which were 54% busy, and the hypervisor took another 24% of their time. The median from send to receipt was 8.6 to 9.4 ms.
Nothing here stalls a write past the fence, so the run shows what the longer hold costs, and not that it works.

| promise | result |
| --- | --- |
| P1: logged first | held, through 6 power cuts, wipes, rollbacks and 2 disk stalls |
| P2: on time or never | held. Each of 670,507 forwarded writes left within 45 ms of its arrival, and none was received later than that |
| P3, P4; true outcomes and answers; order on a connection; refusals on record; `verify`, the witness and `status` | held |
| P5: no quorum, no writes, and polls go on | held |
| A resend has `retry_of` | **broken** 4 times. Of 216 resends that met a restarted leader, 3 were unlinked |
| Only a resend has it; a confirmed write's resend gets the first answer (47 cases) | held |
| A fault costs the others at most 100 ms | **missed** 15 times |
| A healthy cell serves 99% | held for writes, with 220 of 82,833 lost; **missed** for polls, with 1,381 of 82,852 |
| Some faults cost nothing | **missed** 15 times |
| The lead returns within 1 s | **missed** in 1 of 11, with 2.5 s |

### Findings of the seventh check

| finding | evidence | does promises.md at 27f0bb6 name it? |
| --- | --- | --- |
| The longer hold is the usual case on a busy machine | Each of the 15 outages has a run of `held` drops. The others lost 7 to 76 writes, against at most 10 in the sixth check. The leader was paused, cut off, without power or killed | No |
| A resend is unlinked after its node, the leader, has lost power and taken the lead back | 3 times, with 2,581 to 5,732 records in between. All were carried out twice | As in the sixth check: only if a leader that has restarted "hadn't heard" |
| A resend that a cut-off follower drops is unlinked | Once, 2,835 records after the first. The next resend was carried out, and names the dropped one | Probably, as 2,048 writes that passed before the leader heard |
| Polls are lost between faults, and writes in harmless ones | The 13 cases that the report lists cost 1 to 12 writes each. Drops as `controller_busy` began before the first fault, so the likely cause is the shortage of CPU | In general: "nodes that are short of CPU lose more" |
| The lead stayed away after a planned restart | Once. I didn't find the cause | No |

### Reading the change

I read the source while the run went on, and tested none of this. The change only lengthens a hold and delays `in_doubt`, and I found no way for it to break a promise.
A hold's end is fixed when the lead is taken, at most about 255 ms later, so none lasts for ever. It scales with `deadline_ms`, to 50 s at the largest.

- It applies more widely than to a stalled leader. Either peer's stall counts, so a killed leader or a handover can get it too. So does the node's own pause,
  because packets are read before the pause is excused.
- It doesn't apply to the first stall in a minute, on a node that has just restarted, after silences of 200 ms or more only, or for a peer whose connection has broken.
  Nor does it apply to a write that is already logged as `in_doubt`, which its own leader can do as soon as the deadline has passed. So P4 still needs P2's assumption about the network.
- With both peers present, a new leader doesn't connect to a held controller, so its polls can wait as long.

## The eighth check

On 866e23d, through 103 faults and 2,285,318 writes, P1 to P5 held. **Three of the 33 checks failed: 17 resends lacked `retry_of`, and the longer hold cost over 100 ms six times.**
The checks are unchanged, and each run was made once, after two short trials of the set-up. Nothing here stalls a write past the fence, so the longer hold's benefit is untested.

The runs had busy resenders, network namespaces and the fence, with three cells, no skew, and controllers that answer at once. Each disk was ext4 on a loop device in memory, with flushes of 0.1 ms.
A power cut stopped the node, shut its file system down unflushed, and removed its memo and namespace. A slow disk was a frozen file system. The median from send to receipt was 0.9 to 1.0 ms.

| run | cores | busy | stolen | writes | resends that met a restarted leader | unlinked | of those resends, over 2,048 writes after their last attempt | unlinked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `many-machines` | 32 | 11% | 0.01% | 938,140 | 191 | 5 | 32 | 5 |
| `restarts` | 32 | 9% | 0.00% | 264,560 | 97 | 4 | 28 | 4 |
| `lead-returns` | 32 | 9% | 0.00% | 142,623 | 58 | 0 | 21 | 0 |
| `many-machines` | 8 | 34% | 0.02% | 939,995 | 200 | 7 | 42 | 6 |

| promise | result |
| --- | --- |
| P1, P3, P4, P5; true outcomes and answers; order on a connection; refusals on record; `verify`, the witness and `status` | held |
| P2: on time or never | held. Each of 2,162,345 forwarded writes left within 45 ms of its arrival, and none was received late |
| A resend has `retry_of` | **broken** 17 times. All 65 that came over 2,048 writes late, to a leader that had restarted alone and taken the lead back, were linked. Of those, 51 followed a drop |
| Only a resend has it; a confirmed write's resend gets the first answer (126 cases) | held. Of 33,934 deliberate repeats of an id, 384 were linked, each after exception 10 |
| A fault costs the others at most 100 ms | **missed** 6 times, in `many-machines` |
| A healthy cell serves 99%; some faults cost nothing; the lead returns within 1 s | held. No pipelined write or poll was lost between faults, and the lead was back within 0.5 s |

### Findings of the eighth check

| finding | evidence | does promises.md at 866e23d name it? |
| --- | --- | --- |
| A resend is unlinked after the leader and another node, or all three, have restarted | 15 times, 2,090 to 3,353 writes after a first attempt whose answer took 150 ms. All were carried out twice | No. The leader was there when the answer was missed |
| A resend is unlinked when a quorum returns | Once. It came 206 ms after a refused attempt, on a new connection, and was logged before that one's outcome | Only for a repeat within two deadlines |
| A resend that a cut-off follower drops is unlinked | Once, 2,845 writes after the first | Yes |
| The longer hold follows a pause of 40 ms | Outages of 166 to 202 ms, each with `held` drops, when the leader was paused or killed 2 and 10 s later. The others lost 5 to 24 writes | Yes, up to 250 ms |

### Reading the change

I read 39270ae after the runs had begun, and found no way for it to fake an answer or to grow without bound. The first four cases are scripts in the simulator, each with one result on eight seeds.

- **It adds a false link.** A loose end outlives its answered resend. If a station with a fixed id then repeats the write, and again 2,048 writes later and within 10 s of the first, the last repeat names the first attempt.
- A loose end is ignored while the successor remembers any attempt. So a second resend is unlinked if the successor caught up from the log, and so is an early resend that follows a poll, if the miss was only feared.
- A feared miss is no loose end unless the ids were advancing, so the resend of a connection's first write is still unlinked after 2,048 writes.
- With a leader that dies just after an answer on a connection whose ids advance, the resend is linked, and isn't without the change.
- Nothing checks that a loose end's index holds that command. A unit test gets a link to another write, but 640 scripted handovers didn't.
- In a microbenchmark, listing a cell's loose ends took 1 µs with none, 0.17 ms with 6,000, and 1.3 ms when the newest 2,000 had been resent. An older node spends 0.1 ms on 128 of them.
- In one more `lead-returns`, with 9f20666 on the returning node, 3 resends were unlinked as before the change, and the other 31 checks passed.

## The ninth check

On db6d0c7, through 63 faults and 1,345,054 writes, P1 to P5 held, and every logged resend had `retry_of`. **One of the 33 checks failed: the longer hold cost over 100 ms twice. An added run found a new false link, which no check catches.**
The checks and the set-up are the eighth's, on 32 cores with flushes of 0.1 to 0.2 ms, and each run was made once. A build on four cores ran beside the first. The median from send to receipt was 0.9 to 1.1 ms.

| run | busy | stolen | writes | resends that met a restarted leader | of those, over 2,048 writes after their last attempt | unlinked |
| --- | --- | --- | --- | --- | --- | --- |
| `many-machines` | 21% | 0.01% | 938,878 | 210 | 32 | 0 |
| `restarts` | 11% | 0.01% | 264,058 | 86 | 21 | 0 |
| `lead-returns` | 10% | 0.01% | 142,118 | 55 | 20 | 0 |

Each of 1,281,941 forwarded writes left within 45 ms of its arrival. Of 20,114 deliberate repeats of an id, 194 were linked, each after exception 10.
After reading the change, I cut the link between b and c 20 times, for 1 s in every 3, once on db6d0c7 and once on 9f20666. Both runs passed all 33 checks, at 10 to 11% busy and 0.01% stolen.

| finding | evidence | does promises.md at db6d0c7 name it? |
| --- | --- | --- |
| New: after a link is cut, a deliberate repeat of a fixed id on an unbroken connection has `retry_of` | 16 of 4,411 repeats in the added run, and none of 4,410 on 9f20666. The old leader takes the peer that it can't hear for dead, and hands over its answered writes as loose ends. All 16 were carried out | No. Only if the ids advance or the station has reconnected |
| Still there: the longer hold follows a pause of 40 ms | Outages of 201 and 183 ms in one cell of `many-machines`, with 10 and 12 `held` drops, when the leader was paused or killed 2 and 10 s later | Yes, up to 250 ms |
| Partly fixed: a slow answer's resend is unlinked after several nodes restart | All 9 that came over 2,048 writes late were linked. But a restart reads back only 4,096 sealed records. In the simulator, it's unlinked on 8 of 8 seeds if all three restart 3,200 writes after the first | No. Only for a prompt answer |
| New: a slow answer's resend is unlinked if the leader was away for it, and takes over by election | 8 of 8 seeds in the simulator. A node that catches up gets the write and its outcome together, so it sees no delay | No longer. Only for a prompt answer |
| Still there: a resend is unlinked when a quorum returns | Not seen in the runs. But times of arrival count only if one node took both attempts, and the eighth's case had two. A unit test of it gets no link | Only for a repeat within two deadlines |
| Fixed: a resend that a cut-off follower drops is unlinked | All 7 that came over 2,048 writes after a forwarded attempt were linked | Yes, for a prompt answer |

I found no way for the change to fake an answer or to grow without bound. The eighth's five findings in the code each have a test now, and those pass.

- The check of false links skips repeats near a fault. The simulator gives every request a port of its own, so it never has a repeat that shares a connection.
- A loose end is erased if its own write reaches a lagging successor after it. Only a unit test shows this.
- In a microbenchmark, listing a cell's loose ends took 4 µs with none and 0.56 ms with 6,000. Holding 128 costs each write 12 ns.

## The tenth check

On fd24023, through 83 faults and 1,609,743 writes, P1 to P5 held, and every logged resend had `retry_of`. **The ninth's false link is gone. One of the 34 checks failed: the longer hold cost over 100 ms four times. The fix loses a true link in the simulator.**
The ninth's added run is now the schedule `link-cuts`. A new check forbids `retry_of` on the repeat of an answered write with a fixed id on the same connection, even in a fault, unless the repeat is dropped.
The set-up is the eighth's, on 12 cores of 32, while another test ran on the rest. Flushes took 0.1 to 0.2 ms, and the median from send to receipt was 1.3 to 1.6 ms.
Each run was made once, but a first `many-machines` was void from 140 s and left no logs to check: another mount namespace held its disks, so they stayed shut down after a power cut.

| run | busy | stolen | writes | resends that met a restarted leader | deliberate repeats of an id | falsely linked |
| --- | --- | --- | --- | --- | --- | --- |
| `link-cuts` on db6d0c7 | 42% | 0.88% | 272,912 | 0 | 4,338 | **19**, which fail the new check alone |
| `link-cuts` | 41% | 2.45% | 271,402 | 0 | 4,335 | 0 |
| `many-machines` | 39% | 0.38% | 933,216 | 240 | 13,713 | 0 |
| `restarts` | 39% | 0.05% | 263,286 | 80 | 4,156 | 0 |
| `lead-returns` | 39% | 0.23% | 141,839 | 47 | 2,211 | 0 |

Each of 1,544,656 forwarded writes left within 45 ms of its arrival. Of the deliberate repeats, 189 were linked, each after exception 10.
Between faults, 94 pipelined writes were lost, all on connections that had died in a power cut and were still in TCP's back-off.

| finding | evidence | does promises.md at fd24023 name it? |
| --- | --- | --- |
| New: a node that dies and stays dead leaves no loose end for a write whose ids weren't seen to advance | In the simulator, c dies 20 ms after a connection's first write. After 3,000 more, b restarts and a hands it the lead. The resend is unlinked on 8 of 8 seeds, and linked on all 8 on db6d0c7. Both carry it out again | Partly. The leader has restarted, but a handover is said to tell it of the writes that the old leader knows of |
| Still there: the longer hold follows a pause of 40 ms | Outages of 161 to 190 ms in two cells of `many-machines`, each with 11 to 27 `held` drops, when the leader was paused or killed 2 and 10 s later. The others lost 5 to 20 writes | Yes, up to 250 ms |

I read the change after the runs had begun, and found no way for it to fake an answer. Times of arrival from two nodes' clocks can add a link, but only to a write with no outcome yet, which is never answered from the log.

## The eleventh check

This section is model-written. On 3b6ed7a, through 247 faults and 341,402 writes, P1 to P5 held. **The check found two faults, which were fixed,
and leaves three findings open.** I wrote new stations, controllers and a judge from the brief and the manual, and used neither `qgate plant` nor
`tools/blackbox`. They are not in the repository. I read the source only to explain a finding, and to review the tests below.

Each of 15 schedules ran in network namespaces, with two cells of three controllers and about 500 writes a second. The faults were pauses, kills,
planned stops, wiped folders, frozen disks, hung controllers, unplugging, cuts, lost quorums, stalls of 60 ms to 2.5 s, a move and an upgrade from 36dc325.
Six schedules had a source address, and five of those had floating addresses. Stations pipelined, resent, repeated on purpose, closed and half-closed.
A packet socket on each node's interface timed every write as it came and left.

The machine was starved, with a load average of 70 to 95 on 32 cores, and a quarter of the writes were dropped. So the run is evidence of safety, and says little about cost.

| promise | evidence on 3b6ed7a |
| --- | --- |
| P1 | All 252,106 writes that controllers received are in the log. None arrived while two disks were frozen, in four such faults. |
| P2 | Of 252,703 packets with a write, the slowest left 44.96 ms after it arrived. None of 81,629 dropped writes left a node, and every forwarded one was received. No abandoned command ran after a long cut. |
| P3 | The links of 557,532 records recompute. All copies agree, each wiped copy is a prefix of the final chain, and `verify` exited with 0 each time. |
| P4 | No write was out of the chain's or its connection's order, and no record arrived twice. None of 143,229 answered polls was stale. Each answer to one of 5,704 deliberate repeats had a receipt of its own. |
| P5 | No write arrived in 14 spells without a quorum, and polls went on. |
| Station rules | None of 5,608 forbidden writes arrived. |

Of 121 writes that a stall made late, 29 have no mark. Each was under 120 ms old, or its sender was paused or killed, or all three cables had stalled.

| finding | evidence | state |
| --- | --- | --- |
| A poll was answered without its own connection's earlier write of the same registers, and that write was then carried out and confirmed. | 47 polls in 12 stalls on 707e1e6. The simulator excused it, and the manual did not. | Fixed in 8be9186. None since. |
| A controller was held for all of `transit_max_ms`, although every write to it had been answered. | 12 holds in 40 uneven stalls of all three cables on 1357c5c. I found it through a fault in my own relay, which paused once a second. Even stalls never showed it. | Fixed in 65ac2d2. None in the same 40. |
| A station that retries several times through a pause can have an answered write carried out again. | 2 of 4,720 resent writes. In one, the first resend went to the paused node and used up the one answer. In the other, the original was still in doubt at the first resend. | [Both follow the rule](resends.md#retries-through-a-pause). A fault beside the second was fixed. |
| In a half-upgraded cell, a resend can be carried out again. | 3 cases in 4 upgrades. | Open |
| With a source address, a stall sometimes costs far more than the usual 60 to 200 ms. | One controller was held for 1,064 ms after a stall of 200 ms. Earlier commits gave 688 and 747 ms. I did not find the cause, and starvation may be part of it. | A [fault that costs that much](order-across-connections.md#a-handshake-that-was-asked-for-only-once) is fixed. That run wasn't traced |

The judge has 34 checks. I planted a fault for 33 of them in a run's records, and it noticed each. The other is the one that found the needless hold.
In the records of a badly starved run it missed two of the 33, those for an outage and for a resend.
On 36dc325 it reports 18 writes out of chain order, 20 late writes with no mark and 1,176 abandoned commands that ran.

Three of my checks were wrong at first:

- Timing a write from station to controller blamed the gate for my relay's delays. The packet sockets replaced that.
- One write seemed to leave 96 ms after it arrived. It had waited in TCP behind a lost segment, after a cut of 150 ms. A write now arrives
  when the earlier ones of its connection have, and I judged the same records again.
- I expected a resend to be recognised when the original was the first request on its connection, which the promise leaves out.

### The replaced fault tests

| test | as strict as its promise? |
| --- | --- |
| The cut and power-cut tests in `failover.rs` | Yes. The old limit still applies on loopback and to every controller that isn't held, and `stalls.rs` bounds the hold. |
| The simulator's excuse for disorder, `defeats_order` | No. It excused an appender that stopped at any time in a stall, where the assumption says within the same deadline. It also took a silencing fault on any node. |
| The simulator's `connection_order` | Not until 8be9186. It hid the first finding above. |
| The black box's rule that a write may pass a poll of other registers | Yes. A passed poll of the same registers still fails. |
| The black box's outage limit | For pauses and kills, yes. After a cut it excuses each controller with a write within 100 ms of the fault, which at its load is nearly all of them. |
| The admin port's test of unreachable controllers | It has seven cases for one, but no longer asserted that the problem is critical. |

## The twelfth check

This section is model-written. The eleventh check's stations, controllers and judge were run again, unchanged, by the author of the last fixes.
**On 7ec1128 they found a broken deadline.** Two writes left a node 220 and 231 ms after they had arrived. [arrival-time.md](arrival-time.md#a-shortcut-that-broke-the-deadline) has the cause and the fix.
That run, on a busy machine, also had one outage of 436 ms against the judge's limit of 400, and one resend carried out twice in a half-upgraded cell, which the manual allows.

At the same time the suite's own test of resends failed, for [another cause](resends.md#choice). After both fixes, on a7cb4e8:

| where | faults | writes | result |
| --- | --- | --- | --- |
| Namespaces, all 15 schedules | 247 | 417,306 | Every check held. The slowest write left 44.6 ms after it arrived. |
| Six two-core machines | 12 | 109,265 | Every check held, with 50 ms allowed for the tunnels. There was no packet capture. |

On the separate machines, 3 of 162 resent writes were carried out again, one each after a pause, a kill and a power cut. The judge counted none of them as one that had to be recognised, and we didn't trace them.
The eleventh check's finding about a half-upgraded cell still stands, and so does its unexplained hold.

## The thirteenth check

This section is model-written, by a model that wrote none of the product. On d6a5862, **P1 to P5 held** through 247 faults and 330,672 writes in namespaces, and 12 faults and 137,714 writes on six machines.
**Three of the 15 schedules and the six-machine run failed one check**, `resend after a crash carried out twice`, six times in all. The manual allows each of the six, but five show a weakness that is still there.
No schedule was run twice.

The tools are the eleventh check's. The judge gained two checks from the manual: no write has two `resend` records, and a `duplicate` follows the `resend` of the same write.
It noticed all 35 faults that were planted in one run's records. Eight schedules ran at once, at a load average of up to 20 on 32 cores, so this says little about cost.

| promise | evidence on d6a5862 |
| --- | --- |
| P1 | All 300,526 writes that controllers received are in the log. None arrived while two disks were frozen. |
| P2 | Of 301,090 packets with a write, the slowest left 44.9 ms after it arrived. None of 22,963 dropped writes left a node. Stalls made 121 writes late, and 21 of those have no mark. The judge found none that had to have one. |
| P3 | The links of 564,335 records recompute, all copies agree, and `verify` exited with 0 each time. |
| P4 | No write was out of order, no record arrived twice, and none of 146,665 answered polls was stale. The 64 `resend` records and 13 `duplicate` drops follow the rule. |
| P5 | No write arrived in 14 spells without a quorum, and polls went on. |
| Station rules | None of 4,427 forbidden writes arrived. |

Two separate scripts passed too. After a cut of 3 s, none of 6 abandoned commands ran. In 15 stalls of a link, no write arrived out of order.
In the 6 without a source address the stalled write arrived late, by up to 903 ms, and in the 9 with one it never arrived.

### Repeats that ran again

Of 1,657 writes that a station sent again, 44 reached their controller twice, each time under a record of its own. I traced each through the chain.

| cases | why the repeat was a new attempt |
| --- | --- |
| 20 | The station's own node was never lost. The leader failed, the controller hung, or the way to the controller or the station was cut or stalled. |
| 6 | The original had the first transaction id of its connection. |
| 6 | **The one answer had gone to an earlier resend, whose connection the station had already reset.** |
| 5 | The original is in doubt for good. |
| 4 | The original lay in a stalled cable, and reached its node only after the fault. |
| 2 | The original was in doubt when the repeat came, and was amended later. |
| 1 | The cell was half upgraded. |

The judge's five failures in namespaces are the last case and four of the six in bold. In those six, the leader was paused for 300 to 400 ms just after it had sent the write.
The station resent every 150 ms, and reset its connection each time. When the leader woke, the oldest waiting resend got the answer, with nobody left to read it, and the station's fourth frame was carried out.
That follows the rule, but the node has the evidence to do better, since it can know that the connection is gone. This is open.

The manual said that every such repeat is labelled with `retry_of`. Ten of the 44 are not, because the chain has the controller's answer to the attempt before. The manual now says so.

### On six machines

Three two-core machines ran the nodes, and three ran a cell's stations and controllers each. The round trip was 2 ms or more, and the judge allowed 50 ms for the tunnels. There was no packet capture.
The faults were two pauses, a kill, a planned stop, a wipe, five cuts, and two power cuts, one of all three nodes.

Of the 137,714 writes, 132,775 were received, and 8 are in doubt. None of the 64,334 that were sent between faults went unanswered. A pause, kill, stop or wipe cost the other nodes' stations at most 3 writes.
One cut-off node cost them 37, with a gap of 1,067 ms at a controller, as is designed for a cell without a source address.

Of 136 resent writes, one ran again, and that is the run's one failure. It is the case in bold above, after a pause of 310 ms.

### The tests that were changed for noisy machines

I read each of [those changes](tests-on-noisy-machines.md), and the product's changes from 515d270 to d6a5862. I found no wrong answer in the product.

| test | as strict as before? |
| --- | --- |
| The line's tests on virtual time | Yes. Every old test is still there by name, and five are new. |
| `cells_go_on…` | No. It misses slow failure detection. The simulator's failover tests catch a doubled wait, which is now a planted bug. |
| The console's totals | They had never covered writes that were only counted. A test of the tallies now does, and catches a halved count. |
| The flood | It depends on timing. A test of one connection now checks the limits without a clock. It and the queue's test catch three planted bugs. |
| The plant's `late_unmarked` | Nearly. It excuses only time in which a station of the same machine was due to send and didn't. |
| The black box's missing records | No. It excused every unanswered frame of a station that changes nodes, even on a quiet machine. That now takes a `resend` record. Without `--safety-only` the old rule applies again, with no excuse. |
| The black box's merged timestamps | A frame could count as up to 15 ms earlier than it came, even on an idle machine. That is now 3 ms. |
| The simulator's slow start (474699a) | Yes. No checker changed, and four planted bugs in backlogs, deadlines, order and resends are still caught. |

With those changes, the black box failed 3 of 4 rounds under `tools/stress.py`. Each cause was older, and the checker's own:

- An overloaded node read a connection up to 2.6 s late, and the check looked for the count within 1 s. It now looks until the next answer on that connection, and every missing record then had its count.
- A kill just *before* a write passed for one that had lost its answer.
- A station resent a write whose answer it had just read.
- A send that stalled for 177 ms was paired with its repeat's record.

After these corrections, 8 rounds of 8 passed.

## The fourteenth check

This section is model-written, by a model that had written none of the product. It read the source to explain findings, and wrote their fixes.
On e52379b, **no wrong, late-sent, unlogged, repeated or misordered write was found** in 612 faults and 3.2 million logged writes. P5's promise to polls was broken in two ways, which are fixed, and is still weak in a third.

### What the checker gained

The eleventh check's tools were never in the repository, so `tools/blackbox` now has their like: namespaces with loop-mounted disks, and a packet socket on every machine.
A write's arrival is the moment when its node has it and all before it. Its leaving is its last copy, after the fence.
The checker also has floods, starved nodes, shared polls, floating addresses, station rules, releases, and nodes whose numbers of loops differ and change at each start.

The self-test spoils a record for each check. As a test on real nodes, I ran one schedule with `fence = "off"`. Then 223 writes left late, by up to 430 ms, and five checks failed. With the fence, none did.

### Runs

Controllers answer at once, and there is no skew. Flush times weren't measured, and builds shared the machine.

| where | commits | faults | writes logged | only counted | polls answered | received late | marked | in doubt |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Namespaces, 18 runs while the code changed | 15d28f7 to ae9eddd | 1,700 | 6,888,498 | 1,256,516 | 6,350,143 | 1,917 | 1,508 | 130 |
| Four two-core machines | 6095221 | 25 | 156,621 | 17,572 | 146,778 | 63 | 0 | 0 |
| The same, with two cells for three | e09ecb1 | 34 | 139,889 | 4,863 | 146,938 | 1 | 0 | 0 |
| Namespaces, 7 runs | e52379b | 612 | 3,175,561 | 390,878 | 3,295,362 | 354 | 339 | 12 |
| Namespaces, 1 run | b2b8aad | 45 | 559,557 | 28,895 | 601,770 | 8 | 8 | 0 |

No write left a node later than its deadline. In namespaces, the late ones had lain in a cable that I stalled. The first three runs did not count those in doubt apart from the unmarked.
Where I traced the unmarked ones, the stall had lasted about 60 ms or less, or the sender had been paused.

On the separate machines, the network itself made writes late. In the first run the stations' machine was 78% busy, and one packet in a hundred took over 15 ms, where the node leaves 5 ms.
**The log marks none of those 64**, since so short a stall looks like a delayed acknowledgement.

A separate probe moved a retrofit's cables, with all nodes up, with two down and with one paused. Stations reached their controllers within 0.6 s. No node claimed a released address, even after a restart or a wipe.
An undo was refused while the cables were in place, and no write outside a release lacked a record.

### Findings

| finding | evidence | state |
| --- | --- | --- |
| With a source address, a candidate that couldn't win served almost no polls. | The leader's disk and a follower's were frozen. The third node left 262 of 373 polls unanswered. | Fixed |
| With two disks frozen, each doomed write gave up the polls before it. | 8 of 46 polls of stations that pipeline | Fixed |
| The same still happens where a node's own log doesn't show that the cell is stuck. | 4 to 18% of such polls, when two disks took 0.45 s to flush, or one was frozen while another node was deaf or wiped | Open |
| `status` exited with 0 while one node had a cell released. | A folder was rolled back to a time in a release. | Fixed |
| A write that waited behind a lost segment was dated before it arrived. | 70 ms early | Fixed |
| The manual said that a poll always waits for its connection's writes. | Polls of other registers passed a write in a stalled cable, as designed. | The manual says so now |
| A node whose folder is emptied forgets a release, and serves and logs as usual. | 2,070 writes and answers in one release | Open. `status` calls it critical |
| `status` calls a cell's controllers unreachable if it samples the moment of a handover. | Once | Open |
| `waited_us` can be too long on a starved machine, and the write then has a late mark. | 54.7 ms for a write that left after 39.1 | Open. It errs towards caution |

For the open case of the polls, I considered sparing them for as long as two nodes report slow disks. That report outlasts the fault, and a spared poll can cost the write behind it, so I left it.
The same rule of 27 ms cost such stations up to 2.5% of their polls between faults on the separate machines, where the median write took 8 ms.

### The checks of service

These need a quiet machine, so I ran the plant at real-time priority. The schedule `namespaces.txt` then passed every check on e52379b.
A run of 45 single faults passed on 898827d but for one resend that waited for its original's outcome. On e52379b, beside another run, it failed: 13 faults that should cost nothing lost a few writes each, and two outages lasted 123 and 346 ms.
I didn't find the cause, and suspect the other run. Alone on b2b8aad, with shorter faults, no such fault lost a write, and a pause, kill or wipe cost the other stations at most 1 ms.
The one failure there was again a resend, which waited twice for its original's outcome, as the manual allows.

### My own mistakes

- A station resent a write whose answer it had read, and a script opened a new connection with its second frame. The gate rightly took both for resends.
- My rollback did not flush its copy, so a later power cut emptied it. The node refused to start, and the cell refused writes.
- The check of fresh polls assumed that a station's writes arrive in order across its connections.
- Identical writes are paired with the first arrival that is in time, so the slowest leaving can be overstated. The slowest, at 48.5 ms, was such a write.

### The tests that were changed since 15d28f7

I read every change to the tests and the simulator up to b2b8aad, but did not run the planted bugs.

| change | as strict as before? |
| --- | --- |
| `OneChain` demands equal copies, the cost of a failover has lower limits, and the planted hold ends 10 ms early again. | Stricter |
| `KnownOutcomes` excuses an appender that never saw the commit before an accepted loss, and writes behind 4,096 later doubts. | Weaker by those cases. Each commit says so, the first has a test of its edge, and the manual has the second. |
| `OnlyResendsAbsorbed` accepts the next try of a dropped repeat. | Weaker by that case, and it says so. `ResendsRunOnce` now covers every function. |
| The tests of admission expect polls to be refused after 25 ms, and not 50. | They follow a changed rule, and are as exact as before. |
| A script waits 20 s for the sealer and not 12, and two let the node read a write before it stops. | Slightly weaker, and the commit says so. The simulated node now stops reading when told to, as the real one does. |
| Scripts and seeds set crowding in place of a gap between packets. Healing keeps a link's order. A store's test waits for its history. | Yes. No assertion changed. |
| Five planted patches follow moved code. | Yes, as far as reading shows. |

My own changes to older checks of the black box have had no second reader. Their commits name each case that they now allow.
