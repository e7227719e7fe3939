# Levels: upgrading one node at a time, with a way back

## The problem
Up to 0.6.0, nodes of two versions refused each other, and a node converted its folder as it started. A model that tried 0.6.0 as a plant's engineer found what that costs. An upgrade stopped a hall's writes for 1.6 s, broke every connection, and had no way back. One stray reboot after the package was installed committed that node.

0.7.0 changes too much of the protocol to speak 0.6.0's as well. So what matters is that 0.7.0, as released, has all that the *next* version needs of it. Nobody can add that later.

## The rule
A level is one number for the records, the messages and the folder. A program speaks its own and the one before.

1. The greeting has two numbers: the node's confirmed level and its program's. Two nodes link if their ranges meet.
2. `upgrade --confirm` is an order to each *node*. It writes the file `level`, after which an older program refuses the folder, and the node refuses older peers.
3. Each status carries both numbers. The leader raises the cell by a note, once all three nodes say that they are confirmed.

## Options
| question | options | choice |
| --- | --- | --- |
| Who takes the order? | The plan was an order to the leader, which checks that both peers run the new program and appends a record. | Each node. With the plan, a node can go back between the check and the record, and is then sent a record that it can't read. Its folder must also be marked before that record reaches its log, and the event loop can't wait for a file. A node that has got the record as history passes no log at all. Marking first and raising second ends all three. |
| How do two ends agree? | The prototype dialled again with the lower level. | Both numbers go in the greeting's first two bytes, as a level and a count below it. That is one handshake, both ends can say why they refuse, and 0.6.0 still reads 7. The second dial would have logged a false refusal on the old node each time. |
| Where does the engine learn a peer's level? | The handshake, each packet's header, or the status | The status. It is forgotten with the session, costs a packet nothing, and the simulator covers it. |
| What raises a chain? | A new kind of record, or the first record of the new format | A note `upgraded` with the text `level 8`. An old reader can parse it, and so says that it needs a newer program, and not that the chain is damaged. No reader needed a new arm. |
| Where does a new chain begin? | The plan was its nodes' lowest program. | At the lower level, and rule 3 raises it at once on confirmed nodes. Otherwise a cell that was added during a trial would end the way back without any order. A plant that is first installed with the next version will need one `--confirm`, unless that version confirms empty folders. |
| How does a new disk get confirmed? | By any confirmed peer's greeting, or by its chains | By its chains, checked each second. By greetings, one reused spare would confirm every hall that it could reach. |
| How does a test get a second program? | A second build, or one build that acts as either | One build. A second took 2 min 19 s here, and the checks have one minute to spare. Decoding asks `level::newest()`, so the build refuses the additions while it acts as the released program. The simulator switches that for each step of a node. The real-process runs below used two true builds. |

## Evidence
The made-up level 8 adds a note, a field of the summary and a message.

- 4,000 mixed seeds of the simulator, with 33,815 restarts, broke no promise. Its confirmed nodes go on talking to old ones, so that rule 3 alone protects those. Two planted bugs, a raise that goes by programs and a message that ignores the level, are caught.
- 80 faults of nine kinds by `plant faults`, with each node changing its program at each start, were clean.
- Rolling restarts ran at a hall's normal load: 42 cells, 2,760 writes and 11,000 polls a second, 504 connections at floating addresses. Each node changed its program at each start, and the next stopped as soon as `status` showed all up.

| programs | restarts | writes | lost | connections broken | the generator's worst lateness |
| --- | --- | --- | --- | --- | --- |
| Mixed | 33 | 154,896 | 0 | 0 | 7 ms |
| Mixed | 36 | 171,990 | 3 | 0 | 18 ms |
| Mixed | 33 | 158,904 | 7 | 0 | 13 ms |
| Mixed | 12 | 53,517 | 9 | not counted | 32 ms |
| Mixed | 36 | 176,514 | 17 | 0 | 27 ms |
| Mixed | 33 | 161,387 | 70 | 0 | 12 ms |
| Mixed | 33 | 155,612 | 132 | 0 | 18 ms |
| Mixed | 33 | 154,699 | 150 | 105 | 13 ms |
| 0.7.0 alone | 33 | 160,294 | 95 | 3 | 19 ms |
| 0.6.0 alone, a release build | 33 | 147,632 | 14 | 0 | 15 ms |

**The aim was 100 restarts with no loss, and these runs don't show it.** No promise was broken in them. They ran debug builds with all three nodes on six cores of a machine with a load of 50 to 130. The losses came in a few bursts of under 100 ms, and one program alone had them too, so they aren't the levels'. Those that were looked at fell inside a node's handover, where a stall of some milliseconds adds to that of an address's move. The cause of the 105 broken connections is unknown, since that run's logs had been deleted, and four more runs didn't repeat it. This repeats them:

```sh
qgate plant faults --qgate tools/either-level --kinds restart --aims all --count 34 \
    --cells 42 --writes 2760 --polls 11000 --addresses both --clients 0 --keep
```

One station at 20 writes a second, in a retrofit, lost none of 1,273 writes through 12 restarts and reboots that went there, back, there again and on after the confirmation.

### On quiet cores
That command then ran release builds without LTO on ten cores of their own, with the folders in memory. The disks' flushes took 0.3 ms. Controllers' connections [went along](carrying-a-controllers-connection.md) too.

| build | restarts | writes | lost | polls unanswered | stations' connections broken | slowest write |
| --- | --- | --- | --- | --- | --- | --- |
| f1b7a7e5 | 36 | 146,274 | 3 | 0 | 0 | 38 ms |
| f1b7a7e5 | 66 | 277,418 | 0 | 0 | 0 | 21 ms |
| 1adb2c52 | 102 | 428,093 | 0 | 0 | 0 | 38 ms |
| b37eca96 | 102 | 429,336 | 13 | 0 | 0 | 44 ms |

The three were dropped as `leader_lost`, in two cells within 3 ms. Their leader was not the node that was stopping, and the third node took its place 25 ms later. So that leader's loop seems to have stood still, and nothing shows why. The 13 came in two bursts of under 40 ms, each across many cells and during a stop. The first was `late` and `no_quorum`, and the second `controller_busy`. The host took 1.3% of those cores' time in that run, against 0.5 and 0.06% in the two before, which suggests stalls of the machine and doesn't prove them.
**So one run of 100 restarts met the aim, and the newest build's didn't.** The 105 broken connections didn't come back, and stay untraced.

### On starved cores
Another model ran three release builds side by side on a machine with a load of 120 to 390, for 18 restarts at a third of that load. Only 0.6.0 had LTO. No promise was broken.

| lost, %, in five runs | writes | polls, in runs 1, 2, 3 and 5 |
| --- | --- | --- |
| 0.6.0 | 8; 4; 2; 27; 8 | 6; 6; 2; 7 |
| 0.7.0, before the new request path and [deferred polls](deferred-polls.md) | 13; 6; 4; 25; 14 | 14; 6; 4; 13 |
| 0.7.0 | 20; 14; 10; 63; 26 | 3; 0.6; 0.6; 4 |

**So starved nodes lost about twice as many writes, and fewer polls,** until [polls gave way there too](starved-nodes.md). The losses are in all phases of a restart, and mostly `no_quorum` and `late`. These stations never wait, so the likely cause is that polls are no longer refused. That isn't proved: without polls, the last two builds lost 2 and 6% against 6 and 6%. Without restarts, all three lost at most 2 of 13,746.
With six cores to themselves, in one run each of 18 restarts at the full load, the three lost 0, 0 and 62 writes, the last in four bursts.

## Freezing the bytes
Examples that someone writes miss the variant that is added later, and the private types were being rewritten on the same day. A schema from serde's reflection would miss hand-made encodings. So a search makes the examples: it changes one byte after another, and keeps those whose `Debug` text shows a new pair of names. It takes under a second for each type. It found no write record, since that has rules across fields, so the examples of records began with some random ones. JSON as the text broke type inference in other unit tests, through `serde_json`'s `PartialEq` for numbers.

Writing the files again after each change had become a habit, and would also have erased a released line. So a release keeps a copy that no command writes. A digest would be smaller, but couldn't say which line had changed, and git stores equal files once.

## Wrong guesses and failures
- The first try at all the restarts ran on the shared cores, at the highest priority. The generator's own 90th percentile was 20 ms late, 4% of the writes were lost, and one counted as late: by its record, it reached its node 78 ms after its send, left 28 ms later, and was received at once. The checker can't vouch for a record's time at a floating address, so it counted all 105 ms. Priority didn't protect it.
- The note was to be enough for old readers, and a test showed that, while the note was still in the log. With the true old build and a sealed chain, `verify` said NOT INTACT, since a block that it can't unpack is corrupt. Readers now heed the file `level` too. A bucket has none, so the manual has auditors upgrade before the confirmation.
- Two scripted tests of the simulator failed when nodes by mistake all acted as the next program. Its one extra message was enough to shift them.

## Cost
Two bytes in each status, and one comparison when a leader looks at its cell. Nothing is on a request's path. Each release must keep the code for one earlier level, and `apply` of the next version must hold back newer revisions until all nodes are confirmed. 0.7.0 can't do that for it.

## The last upgrade with a stop, by the changelog

A model took the changelog's steps three times, with the packages of 0.6.0 and 0.7.0 in four Debian roots and their own networks. The cell had a source address, 5,000 writes, two revisions, an archive, an export, a proof, a witness and a feed.
No systemd ran there, so the unit's commands were run by hand, with its user and capabilities.

Afterwards all of those verified. A node of 0.7.0 that was started early said why it waited, and its folder stayed as it was.
Writes stopped for 0.8, 3.0 and 3.9 s on a busy machine, where we had expected a second or two. In the longest, the last node of 0.6.0 waited 3 s for a handover, which its upgraded peers couldn't take.
