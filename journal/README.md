# The journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the wrong guesses.
An entry describes the code of its day, so its figures and names may be old. [The architecture](../docs/internals/architecture.md) describes today's code, and is the place to start.
Models wrote the code and these entries, and made the tests and reviews that they mention.

## Read these first

| entry | the decision |
| --- | --- |
| [The deadline is the lease](deadline-as-lease.md) | A controller checks no term, so only the process that logged a write may send it, and only until its deadline. |
| [The fence](fence.md) | Checking the clock before `send` stops no late write after a cut. A kernel filter does. |
| [A protocol of our own](own-protocol.md) | Nodes exchange a status in place of Raft's requests, so that a failover fits in one deadline. |
| [Recovery](recovery.md) | A rebooted node doesn't trust its disk, and asks both peers first. |
| [Addresses](addresses.md) | Only a handshake from the old leader's own address proves that its write can no longer arrive. |
| [Repeats from the chain](repeats-from-the-chain.md) | The chain records which answers arrived, and the leader judges each resend from that alone. |
| [Signatures](signatures.md) | A record counts once two nodes have signed it, so one node's owner can't rewrite history. |
| [The simulator](simulator.md) | The logic has no I/O, and runs under seeded faults. Checkers read only its record. |

## The other decisions that stand

| part | entries |
| --- | --- |
| Stations | [When a write arrived](arrival-time.md), [abandoned commands](backlogs.md), [replies under one id](one-id.md), [the last failing seeds](last-failing-seeds.md), [what counts as a read](what-is-a-read.md), [limits on values](limits-on-values.md), [UDP and TLS](udp-and-tls.md) |
| Controllers | [The line](devices.md), [order through a stalled link](order-across-connections.md), [replies without ids](replies-without-ids.md), [slow controllers](slow-controllers.md), [watchdogs](watchdogs.md), [lost packets](lost-packets-to-controllers.md) |
| Between nodes | [One stream for steady cells](streams.md), [lossy links](lossy-peer-links.md), [polls through the leader](polls-through-the-leader.md), [where leads and addresses go](spreading.md), [handing over connections](busy-handover.md) |
| Storage | [One log for all cells](shared-log.md), [the flush schedule](flush-schedule.md), [history as columns](history-format.md), [torn sectors](torn-sectors.md), [record format 5](record-format-5.md) |
| Losses | [The roster](roster.md), [when a chain may begin](births.md), [accepted losses](accepted-losses.md), [restored folders](restored-folders.md), [records that wait on one disk](records-without-a-quorum.md), [two nodes after a power cut](restart-with-two.md) |
| Changes | [Signed revisions](revisions.md), [one set of rules for each write](switching-revisions.md), [moving a cell](moving-a-cell.md), [keys](keys.md), [releasing a cell](release.md) |
| Audit | [When an answer is whole](whole-answers.md), [states and lots](outlines-states-and-lots.md), [a proof of one record](proof-of-one-record.md), [changes behind the gate's back](watch.md), [the feed](feed.md), [pruning](pruning.md), [the archive as the backup](backup.md) |
| Speed | [Several loops](several-loops.md), [what a small node carries](capacity.md), [how the program is built](building-the-program.md), [a fair comparison with etcd](benchmark.md), [many machines](many-machines.md), [a flood on a slice of the plant](flood-on-a-slice.md) |
| The manual | [Pages by task, a generated reference, and internals](the-manual.md), [its contradictions](contradictions.md) |
| Testing | [The model check](model-check.md), [one turn for node and simulator](one-turn.md), [faults on real processes](fault-campaign.md), [the independent check](independent-check.md), [that of the new rules](check-of-the-new-rules.md), [the scripts of old bugs](old-bugs-scripts.md) |

## Rules that demand evidence

Much of 0.5.0 took the lack of bad news for proof. These entries replaced such guesses.

| part | entries |
| --- | --- |
| Stations | [Receipts](receipts-need-evidence.md), [a lone node](a-lone-node-draws-no-station.md), [exception 10](true-refusals.md), [a holder that they can't reach](asking-in-vain.md) |
| Controllers | [Replies that are owed](owed-until-the-last-reply.md), [one address for a name](one-address-for-a-name.md), [echoes and unread bodies](echoes-and-unread-bodies.md), [the search for a lead](search-for-a-lead.md) |
| Changes | [Files that guard something](files-that-guard.md), [revision format 2](revision-format-2.md) |
| Records | [Record format 6](record-format-6.md), [guarded time](guarded-time.md), [sealed exports](sealed-exports.md) |
| Testing | [Strict tests](strict-tests.md), [what the fixes cost](figures-of-0.6.0.md), [what they broke](what-the-fixes-broke.md) |

## Proved, declared or refused

0.6.0 still guessed what kind of station or device it had, and took a quiet log for a whole one. These entries replaced that, and take precedence over those above.

| part | entries |
| --- | --- |
| Stations | [A write proves its age](a-write-proves-its-age.md), [receipts and spent ids](receipts-and-spent-ids.md), [where an RTU request ends](rtu-lengths.md) |
| Controllers | [A line never guesses](a-line-never-guesses.md), [writers aren't ranked](writers-are-not-ranked.md), [a second connection](second-connection.md) |
| Records | [Breaks](breaks.md), [the median of three clocks](median-of-clocks.md), [the end of a bypass](bypasses.md), [the block on forwarding](forwarding.md) |
| Audit | [Reading breaks](reading-breaks.md), [writes that didn't run](writes-that-did-not-run.md), [one party's word](one-partys-word.md), [a lagging node's answers](answers-of-a-lagging-node.md) |
| Changes | [Ports need three nodes](ports-need-three-nodes.md), [current credentials](current-credentials.md) |
| Testing | [The promises under faults](check-of-the-new-rules.md), [the same on the new request path](check-of-the-new-path.md), [a second reading of the changed tests](second-reading-of-changed-tests.md), [the seeds after the request path was rebuilt](seeds-after-the-move.md) |
| Speed | [What these rules cost](figures-of-0.7.0.md), [where the whole plant's time goes](time-on-105-nodes.md) |

## One request path, and work on a running plant

| part | entries |
| --- | --- |
| The path | [One ring for a connection](one-ring-for-a-connection.md), [one queue for a device](one-queue-for-a-device.md), [a turn's writes as one batch](a-turns-writes-are-one-batch.md), [one index of repeats](one-index-of-repeats.md), [why it got no shorter](what-the-new-path-still-runs.md) |
| Load | [Stations that wait](stations-that-wait.md), [deferred polls](deferred-polls.md), [rests and flushes](rests-and-flushes.md), [headroom](headroom.md) |
| Failures | [Silent stations](silent-stations.md), [a watchdog that goes by address](watchdog-by-address.md), [surveys on a change](surveys-on-change.md) |
| Upgrades | [Levels](levels.md), [a stray start](stray-start.md), [patching](patching.md) |
| Testing | [The promises on the new path](check-of-the-new-path.md), [the seeds after the move](seeds-after-the-move.md) |
| Tools | [Editing the plant file](editing-the-plant-file.md), [how long they take](timing-the-tools.md) |

## The failures that teach most

| entry | what went wrong |
| --- | --- |
| [Three designs for resends](resends.md) | A mechanism grew one special case at a time, and confirmed commands that never ran. It had to be replaced whole. |
| [Millions of passing seeds](simulating-stalls-and-backlogs.md) | Real sockets still found wrong answers. The simulator lacked the faults, or its checkers restated the engine's rules. [Bug 100](bugs/100-checkers-excuse-too-much.md) has more on such checkers. |
| [Wrong results listed as limits](wrong-results-in-the-manual.md) | The manual's warnings described faults that could be fixed. |
| [Bounded queues](overload.md) | They didn't prevent a collapse, since a write that expires costs nearly as much as one that is forwarded. |
| [A real-time loop that froze](priority-inversion.md) | The standard channel spun on a thread that the loop had preempted, for 950 ms at a time. |
| [The tail of a flood](tail-latency.md) | All three suspects were innocent. The disk's interrupts went to one core. |
| [A perfect network](lossy-peer-links.md) | Every figure had come from one. With 5% of packets lost between nodes, 43% of the writes were. |
| [A drive that kept running](watchdogs.md) | A setting that `status` advised fed the device's watchdog after its station had died. |
| [Facts that go stale](facts-go-stale.md) | Nine bugs had one shape: the node learnt something once, and acted on it for good. |
| [A cheaper store](what-the-store-costs.md) | Each idea was first built without its safeguards, to find the most that it could gain. None was kept. |
| [The plant on 105 nodes](plant-on-105-nodes.md) | The target was missed, and a rehearsal on six nodes had been too hopeful. |
| [The flood on a slice](flood-on-a-slice.md) | Three good runs were the luck of the host. Switching each suspect at random within one run cleared them all. |
| [Writes lost by 27 nodes](writes-lost-on-27-nodes.md) | The disk was quick enough. Its interrupts filled one core, unseen by the scheduler. |

## Designs that were replaced

| old | new |
| --- | --- |
| [keepalived](floating-address.md) | [Addresses that the nodes move themselves](addresses.md) |
| [Two loops on a tick](event-loops.md), and [one loop with sending threads](one-loop.md) | [Several loops](several-loops.md) |
| [Shedding at each port](overload.md) | [One rule for overload](one-rule-for-overload.md), as [later](crowded-machines.md) [amended](capacity.md#the-rule) |
| [Refusing polls in an overload](one-rule-for-overload.md) | [Deferring them](deferred-polls.md) |
| [Lists of unreported writes](resends.md) | [Receipts in the chain](repeats-from-the-chain.md) |
| [Guesses about each station's host](backlogs.md) | [Each connection's own proof](a-write-proves-its-age.md) |

The files named `figures-of-…` keep each version's measurements, such as [those of 0.5.0](figures-of-0.5.0.md), and [plant-reports](plant-reports) has the raw reports of large runs. [The page on performance](../docs/reference/performance.md) has today's.

## Bugs

[bugs/](bugs) has a numbered file for each bug: who found it, how it showed, its cause, the fix, its test, its cost and the attempts that failed.
[Known issues](../README.md#known-issues) lists those that are still open, with [the lesser ones](../docs/known-issues.md).
