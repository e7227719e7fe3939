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

## Yes only on evidence

0.7.0 still said yes unless it had noticed a problem. [The round of 0.8.0](round-0.8.0.md) lists each bug that came of that, and these entries turned the rules round.

| part | entries |
| --- | --- |
| Stations | [One exit for input](one-exit-for-input.md), [a byte is as old as it may be](a-byte-is-as-old-as-it-may-be.md), [a dose needs a reader](a-dose-needs-a-reader.md) |
| Controllers | [Interlocks by proof](interlocks-by-proof.md), [a harmless trial](a-harmless-trial.md), [reads follow writes](reads-follow-writes.md) |
| Nodes | [Lagging and distant nodes](lagging-and-distant-nodes.md), [level 8](level-8.md), [revisions need witnesses](revisions-need-witnesses.md) |
| Audit | [When a command has ended](when-a-command-has-ended.md) |
| Testing | [Ceilings on excuses](ceilings-on-excuses.md) |

## Further entries

| part | entries |
| --- | --- |
| Stations | [A connection outlives its node](a-connection-outlives-its-node.md); [Why that is not the default](kept-connections-by-default.md); [Kept connections: the kernel's side](kept-connections-in-the-kernel.md); [What a close settles, and when a drop may be told](closes-and-refusals.md); [A connection's order is kept where it arrives](connection-order.md); [Knowing that a station has had its answer](deliveries.md); [Late answers to stations without ids](late-answers.md); [How long a poll waits for a write](polls-behind-writes.md); [Proving the judge of repeats from outside](proving-the-judge.md); [Small TCP stacks and firewalls](small-stacks-and-firewalls.md); [Station rules](station-rules.md); [Other protocols, logged as connections](other-protocols.md); [Four faults at the edges of the gate](renames-moves-resends-and-denials.md) |
| Controllers | [An interlock](interlock.md); [Polls late in the scan](polls-late-in-the-scan.md); [A polite client](a-polite-client.md); [Bad polls and dead units](bad-polls-and-dead-units.md); [Carrying a controller's connection to the next leader](carrying-a-controllers-connection.md); [More connections for screens, and a write behind its own poll](screens-and-own-polls.md); [Three devices that were partly supposed](supposed-devices.md); [The line without I/O](line-without-io.md); [A missing acknowledgement](missing-acknowledgement.md); [Odd replies and dialects](odd-replies.md); [Knowing a follower's path without connecting](path-checks.md); [The probe never lapses](probe-never-lapses.md); [What a write's name means](layouts.md) |
| Failures | [A stop goes cell by cell](a-stop-goes-cell-by-cell.md); [A node that keeps stalling gives its work away](stalling-nodes.md); [After a cold start each cell waits for its home node](cold-starts.md); [A cell's lead and addresses stay together](whole-cells.md); [Polls give way on starved nodes](starved-nodes.md); [A hall's faults against their targets](hall-targets.md); [What a failover costs on real processes](failover-cost.md); [Moving addresses in a hall's flood](moves-in-a-flood.md); [The polls that a last node lost](polls-after-an-outage.md); [Small machines that stall](stalling-machines.md); [Why three cells had most of a plant's loss](three-cells-and-a-hold.md); [A safe start for a cell](safe-start.md); [A kept write is compared with the log](kept-writes.md); [Peer links: threads for handshakes, and make before break](peer-links.md); [Six faults at the edges of a node](evidence-at-the-edges.md) |
| Speed | [Loads that nobody tuned to](untuned-loads.md); [No rests, and one thread for a light load](loops-share-a-thread.md); [Full nodes, without the timetable](full-nodes.md); [A flood's first moments, and flushes that queue](first-second-of-a-flood.md); [The baseline](baseline.md); [What passes between the nodes](between-the-nodes.md); [Waiting for memory](cache-misses.md); [What the store's signatures and sealing cost](cheap-signatures.md); [Where the gap to the floor lies, and three more designs](cold-caches.md); [What the stations' side costs](cost-of-the-stations-side.md); [Fewer bytes, flushes and cycles on the way to the disk](disk-path.md); [How often to seal, and how to copy history without hurting writes](sealing-and-catch-up.md); [What a request costs on the controllers' side](steady-lines.md); [Trimming the write path](trimming.md); [Where a write's time and CPU go](where-the-time-goes.md); [The console, search, verify, catch-up and restarts at ten times their size](other-paths.md) |
| Figures | [The whole plant with 0.7.0](plant-of-0.7.0.md); [The figures of release 0.1.0](figures-of-0.1.0.md); [The figures of release 0.2.0](figures-of-0.2.0.md); [The single-machine figures as they stood at 515d270](figures-of-515d270.md); [The figures of 0.3.0](figures-of-0.3.0.md); [What the fixes of 0.4.0 cost](figures-of-0.4.0.md) |
| Audit | [Searching by time, and folding in late outcomes](audit-search.md); [Missing is not false](missing-is-not-false.md); [Past names, pages and the room that readers get](names-pages-and-readers.md); [Old values, long exports, and how long the console takes](old-values-and-console-times.md); [A node believes only what its key shows](own-signatures.md); [Searching the whole plant](plant-search.md); [Reading other programs' tag lists](tag-lists.md); [Reading each record with the tags of its day](tags-of-the-day.md); [What a line of a search may claim](what-a-line-claims.md) |
| Running a plant | [The admin port on a hostile network](admin-port.md); [Where the console's counts come from](console-counts.md); [Targets and a dashboard](dashboard.md); [Importing a spreadsheet without guessing](import.md); [Saying why requests were lost](lost-time.md); [Giving people names](named-tokens.md); [Finding the node that missed a change](old-files.md); [Limits on the plant file](plant-file-limits.md); [A walk through the manual, and the chores of 380 cells](rollout-chores.md); [`status` passes only on evidence](status-needs-evidence.md); [A second record format that released nodes can live beside](record-format-2.md); [Upgrading a running cell from 0.2.0](upgrade-from-0.2.0.md) |
| Tests and reviews | [The independent check of 0.7.0](check-of-0.7.0.md); [The independent check of speed and failover](check-of-speed-and-failover.md); [The seeds before release 0.7.0](seeds-before-0-7-0.md); [What the seeds that fail have in common](a-million-seeds.md); [What the code assumes about Modbus, Linux and its libraries](assumptions.md); [The independent check of 0.5.0](check-of-0.5.0.md); [Splitting the replica](engine-shape.md); [One library for each job, and no code for old peers](one-of-each.md); [A quick CI](quick-ci.md); [Real stations in the simulator](real-stations-in-the-simulator.md); [An independent review of the code](review.md); [A review of the code that the simulator does not run](review-of-the-io.md); [The simulated plant and its checker](simulated-plant.md); [Faults that the campaign could not make](stalls-slews-and-clients.md); [The stream's rules, checked before they were built](stream-model.md); [Tests on noisy machines](tests-on-noisy-machines.md) |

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
| [Refusing polls in an overload](one-rule-for-overload.md), with [an exception after an outage](polls-after-an-outage.md) | [Deferring them](deferred-polls.md) |
| [Lists of unreported writes](resends.md) | [Receipts in the chain](repeats-from-the-chain.md) |
| [Guesses about each station's host](backlogs.md) | [Each connection's own proof](a-write-proves-its-age.md) |
| [Receipts that excuse the device's time](deliveries.md), [late answers that do](late-answers.md), and [a guess at why an id comes again](one-id.md) | [One timeout, and spent ids](receipts-and-spent-ids.md) |
| Guesses at [silences](replies-without-ids.md), [exception 5](owed-until-the-last-reply.md) and [echoes](echoes-and-unread-bodies.md) | [A line that never guesses](a-line-never-guesses.md) |
| [Working out which writer is in command](watchdogs.md) | [Writers aren't ranked](writers-are-not-ranked.md) |
| [The nodes' notes of absences](guarded-time.md) | [Breaks](breaks.md), and [two nodes' evidence for the end of a bypass](bypasses.md) |
| [Passing an unsealed export or a folder's end](sealed-exports.md) | [No verdict on one party's word](one-partys-word.md) |
| [A connection's order in several lists](connection-order.md) | [One ring](one-ring-for-a-connection.md) |
| [A line that visits its cell](steady-lines.md) | [One queue for a device](one-queue-for-a-device.md) |
| [The timetable](timetable.md) | [Rules that follow the backlog](full-nodes.md) |
| [Rests between turns](rests-and-flushes.md) | [None while there are cores to spare](loops-share-a-thread.md) |

The files named `figures-of-…` keep each version's measurements, such as [those of 0.5.0](figures-of-0.5.0.md), and [plant-reports](plant-reports) has the raw reports of large runs. [The page on performance](../docs/reference/performance.md) has today's.

## Bugs

[bugs/](bugs) has a numbered file for each bug: who found it, how it showed, its cause, the fix, its test, its cost and the attempts that failed.
[Known issues](../README.md#known-issues) lists those that are still open, with [the lesser ones](../docs/known-issues.md).
