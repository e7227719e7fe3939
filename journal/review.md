# An independent review of the code

## Method
Each review was made by a model that had written none of the code. The first followed one write from `docs/architecture.md` through `node`, `cell`, `store` and `device`, and then read `history` and `audit`.
Repeats were sought with a clone detector and by reading, and unused dependencies and functions by searching for their names. Not read: most of
`fence`, `config` and `admin`, all of `plant`, and the model. Nothing was measured.

## Bugs found and fixed
Each has a test. Reading found no fault in the path from a station to a controller.

| what was wrong | how it showed | fix |
| --- | --- | --- |
| One key could rewrite a whole lone copy | With `in_doubt` put before each outcome, `verify` counted no forwarded write and took the unsigned chain for new. `log` showed no difference | Only final outcomes count |
| `archive` deleted segments that it had never checked | Releasing one deleted all older ones, also those that a node had skipped on a peer's word | It deletes one at a time, and older ones only once the archive's copies link up to the local chain |
| A search over the admin port left out archived records in silence | Only `from` and `start` were held against the archive | A range without a start, or one that ends in the archive, is refused |
| `verify` failed a running node that had just caught up | Its peers' signatures come a second later | It waits up to 3 s, unless the node was stopped cleanly |
| A flipped bit in a file of old heads went unreported | It hid all heads after it, and the next append cut them off. The independent check found this one | `verify` fails, and the scrubber mends it. Missing heads are named but pass, since those files aren't flushed and a power cut can shorten them |
| A leader that shut down beside a dead node could take an outcome with it | See the first checker below | It waits up to one deadline to tell the next leader |
| A search without matches timed out after 60 s | Known | A blank line after 10 s of silence |
| Drafts outlived a crash, and one in the key folder could hold a secret | Known for histories | Whoever next opens the folder to write removes them |

## Written twice
- Replacing a file durably stood in four crates, and creating a folder durably in two. Both are now in `durable`.
- `history` had a faster twin of `Hash::link`. The fast form is now the only one, and a test holds it against the library's hasher at every length.
- Two libraries did hexadecimal, and the node and the fence each read the monotonic clock, which must be the same one.
- The clone detector listed 64 pairs. Its first 40 are lists of constants, fields and arguments, or the set-up of tests, and none is logic.

Left alone: the simulated plant's checker and the Python tools hash and parse for themselves, since sharing code would make them worthless as checks. The admin port's
histogram has fixed buckets that add across nodes, and the plant's gives exact quantiles. The test rigs each drive a different layer.

## Following one write
The architecture page named only a crate for the first and last steps, and skipped `requests.rs` and the shedding at intake. It now names a function for each step.
`has_come` was called twice only for its side effect, which now has a name. `engine.rs` has 450 lines and one job, and stays whole.

## Judgement calls checked
**The tests of freeing a device's slot.** The two new tests demand the first write where the old one allowed five. But both give up the line first, so the old case, a leader that keeps
wanting its line, had gone untested. It's back, and demands the first write too. With knocking turned off, all three fail.

**The rule on unsigned records** is sound once the first and fourth bugs are fixed. A lone copy that was cut short and given 30 invented busy seconds still passes, as it must if a copy
may lag. `verify` says where the signatures end, and a second copy or a witness exposes it.

**Four corrections to the simulator's checkers.**
1. *Only a relaying node that still runs must amend a doubt.* Demanding it of nodes that stopped by plan too failed 8 seeds of the fixed set. The fix above cleared 5. In the one of the other 3 that was traced, all nodes stopped and then lost power.
   An outcome that isn't committed is in memory and the boot memo alone, so the correction stands: `in_doubt` is true once those are gone.
2. *A pause is no outage.* Right: two nodes can take turns through their sockets' buffers, and the checker of two flushed copies covers every such write.
3. *Memory is measured after sealing.* Right for a leak. It says nothing of the peak, which only the runs of real processes measure.
4. *A paused machine that was replaced takes no packets.* Right, or it would cut off its successor after the faults have ended.

## Left
- A relaying node that is restarted forgets the answers that it passed on. Noting them in the boot memo would cost every relayed write.
- A node that is stopped within a second or two of catching up may have a folder that passes `verify` only beside a peer's.

# A second review

Another review took what the first had left: `config`, `admin`, `fence`, catch-up, the simulated plant's checker and the model.

## Bugs found and fixed
Each has a test that was seen to fail first. Where a test is a table of cases, that was its first new case.

| where | what was wrong |
| --- | --- |
| catch-up | An empty node installed any chain with sound links, and then signed it. See [sealing-and-catch-up.md](sealing-and-catch-up.md) |
| `audit` | `last=N` gave fewer lines in silence if older records were archived. Across segments that the node holds, it was right |
| `fence` | The test of a restored filter was skipped for all but the first controller on an interface, so the others stayed in use behind a fence that had failed it |
| `config` | An unclosed quote made `import` drop every later row, since the `csv` crate never rejects input. A hall that wasn't UTF-8 was dropped too |
| `config` | Hosts were compared as text, so `localhost`, capitals or a mapped IPv6 address hid a loop back into the gate. A zone was discarded, and `10.0.1.0x2` passed as a name |
| `config` | A node with an IPv6 host listened on IPv4 alone. UTF-16, a Latin-1 comment or a key file's byte order mark made a file unusable |
| `config` | After a crash halfway through `key replace`, `key retire` ended the only key that had a secret |
| `admin` | A broken fence got the advice for `fence = "off"`, a full disk took another's lower severity, and nodes that lacked a cell were called down |
| `admin` | `declare-lost` took any failed report for a stopped node, even one from a node that had just proved its key |

The fence's test also took any error of `send` for a drop by the filter, a firewall's refusal included. It now logs that it has shown nothing, and that line has no test.
All maps are now hashed with `foldhash`. The clone detector lists 67 pairs, and none of the first 25 is logic.

## Tests that were changed after they failed
Each was run against a product that was broken on purpose, beside its old form where there is one.

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| The log's backlog | Only one form was ever committed, so we can't say | It caught no bound and a bound of 80 MiB, but passed a log that merely paused 200 ms a batch. It now waits until progress stops, and catches all three |
| Copied heads | Yes, by reading: the running signer's newer head could replace the expected one | Yes, but it expected a true signature on other records to be dropped quietly. That now refuses the copy. It demands every good head, and fails if heads are dropped or go unchecked |
| `without_a_quorum…` | Yes: it fails if the survivor is the leader | Yes. Both forms catch polls that stop, refused writes that are sent later, and an exception in place of silence |
| `a_long_pipeline…` | Yes: on one crowded core it failed 2 of 8, and the new one none | Yes. Both catch a write that overtakes a poll, and a hang-up at a half close. **Neither catches a poll that overtakes a write**; with a poll in every fourth place instead of every third, the new one does |
| The browser | Yes: it fails on a sound product, since it waits for a refusal to quote text that the refusal doesn't hold | It catches markup that is parsed, and a filter that is ignored. It passed a console that called every write signed, and now doesn't |

## The checker and the model
Reading found no rule that is checked wrongly. These limit what a clean verdict says:
- The checker printed "P1 to P5 held" even if no fault took a quorum away. It now says that P5 wasn't tested. No rule bounds the writes that are lost or in doubt without any fault.
- It sees P1 only in the folders at the end, and P5 only where one fault hits two nodes. The order of flush and send rests on the simulator.
- Three of the four bounds that ran with the tests had one record, so two logs never differed in them except by length. Each now has at least two.

## Left
- A firewall rule that starts to rewrite marks under a running node defeats the fence unnoticed. Testing every second would swamp the filter's count of dropped packets. The third review took that cost.
- With `on_drop = "exception"`, a leader that has lost both peers gives silence, where a follower gives the exception.

# A third review

It read what the second review and the work beside it had changed, in every crate but those of the protocol and the event loop.

## Bugs found and fixed
| where | what was wrong |
| --- | --- |
| `store` | After a power cut, `verify` could call a sound folder not intact |
| `audit` | A search by time trusted the earliest time in the oldest held block. One node with a slow clock put that before archived records, which were then left out in silence |
| `audit` | `last=N` with fewer than N matches read the whole chain twice |
| `config` | An unclosed quote in the header of a list still swallowed rows, up to the next quoted field |
| `fence` | A firewall's change went unnoticed, and a failed test caused a storm of broadcasts. See [fence.md](fence.md) |

Each but the first has a test that was seen to fail. Catch-up's own code was read closely, and nothing was found in it.

### Two limits of 30 seconds
A quiet cell's signatures are flushed when the sealer runs, which was every 30 s. Its records are flushed at once. `verify` and catch-up accept 30 busy
seconds without signatures, and signatures lag by up to one more. So a power cut at the end of a round left a folder that looked tampered with.
No test could see it: the scrub flushes them too, every 10 s while a history is short, but hours apart once it's long.

Trial: three nodes whose scrub rests for an hour, and 10 writes a second. One folder was copied every half second, and each copy's tail cut back to its last flush.
`verify` failed 0 of 60 copies in one run and 2 of 66 in the next. With rounds of 20 s it failed 0 of 60 and 0 of 66. An assertion at compile time now keeps
the two limits 10 s apart. Raising the other limit was rejected, since it's how much a forger may leave unsigned.

## The black-box test's two changed checks
**`the_others_write_on` was right to stop counting idle time, but was not as strict as before.** Two planted stalls failed the old form and passed the new.
A resend that was answered from the log ended an outage, although the controller had got nothing. And an outage that began just within a second of the fault's end was cut off there.
Both now fail, and are in the self-test. A run of the schedule for one machine, with busy resenders, raised no alarm.

Neither form notices if one surviving node's stations go unserved while the other's are served. The scores show that as lost writes.

**`attribute` stands.** It accepts one more pattern than its first form: an exception and then a normal answer, while an older write with the same id is open. A sound gate
sends just that, and the bytes can't show which write the exception was for. The older write must then not have arrived, which the self-test now plants.

## Following one write
Every function that the architecture page names is where it says, and the steps read in order from `EventLoop::turn`. The clone detector finds one pair in the changes, of shape alone.

# A review of the engine and the line

A model that had written neither read `cell` and `device`, for wrong answers under default settings. It looked hardest where the seeded runs don't go: long
outages, devices' habits, reloads, peers of protocol 1, and the cost of each request under a backlog.

## Bugs found and fixed
The first three have a test that was seen to fail first.

| what was wrong | how it showed | fix |
| --- | --- | --- |
| A lost node's restart counted as a second loss | A repeat of its last write, 12 s after the kill, got the old answer and wasn't carried out. In a quiet cell that held for any length of outage | A process is lost once, until it runs again. A dead peer's mark is then also left out of the search that each connection's first write makes |
| Each connection to a controller began with the same transaction ids | A device that delivered its late replies on the next connection had one poll answered with another's registers. The release does this too | Ids go on across connections |
| Without a quorum, a connection's first write was dropped as `late` | It had waited for a leader, in case it was a resend | Without a leader, lateness is judged by when the gate took the write |
| Each poll behind a write searched all of its cell's pending requests | Relaying 1,024 and 4,096 requests of 64 connections at once took 2.7 and 20.6 ms | Open writes are indexed by connection: 0.8 and 3.1 ms |

The times are the best of five, with the engine alone on a busy machine. The first attempt at the third fix called every drop without a leader `no_quorum`, and
failed the test of a write that waits out a pause in its socket. The test was right.

## The line's replaced tests
The tests of the probe, the broadcast and RTU are as strict as before, and so is `connection_order` for requests that overlap. The chaos test lost a case
because the behaviour changed on purpose, and a test of its own now covers that. Two replacements had lost a case, and both cases are back and pass:

- A silent unit is named in the diagnosis, and is tried again without a change of settings.
- A device that closes after each answer loses no write that comes after the close.

## Left
These were found by reading, and have no test.

- A node takes a peer that it has never heard for one of protocol 2. If it accepts a denied or oversized write and then hears that the peer speaks protocol 1, that write
  is neither forwarded nor logged. If it leads in that state, the old peer can't follow until it's upgraded.
- Two nodes' lines use the same sequence of ids, so a late reply to one could pass on the other's connection if both had sent equally many requests.
- Each poll still passes over its controller's queued writes once. The limits of each port and the shedding of load bound that.

The clone detector lists nothing in the two crates but fields and arguments. The writes that stall or are inherited, and the ends of relayed requests, now have files of their own.
