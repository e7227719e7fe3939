# One index of repeats

## The problem
A review by a model found four indexes of the log, each of which asked whether a command had run. Each had come with a bug's fix, and had its own digest of a command, its own times and its own way of following the log.

| index | question | kept by | read the log |
| --- | --- | --- | --- |
| `Commands` | Does an equal write lack a receipt? | The leader | At the election, from the summary |
| `Runs` | Did a retry run while ARP kept this datagram? | The leader | At the first datagram, and before each verdict |
| `Inherited` | Did an earlier leader run a retry while a fault held this write up? | The leader | At the first such write |
| `Tries` | Is exception 10 true? | Every node | At each commit |

The cell put their answers together in `log_write`. A leader also folded each write into three lists of unsettled writes, and searched them 17 times.

## The design
`Commands` is the only index. It has one entry for each recent attempt, in the order of the log, whose `AttemptState` is the summary's own enum. A hash table gives each command's attempts.

- `admit` says whether a write may be queued at all, and `push` gives its verdict. A command that has no other attempt costs one lookup in that table.
- The settled writes of earlier leaders are read back from the log when a write first needs them. Datagrams and held-up writes share that one reader.
- A try that may get exception 10 is a field of its attempt. What is left of ended tries stays in a table of 16 bytes for each command, since a minute of whole attempts would take 10 MB in a flood.
- The leader's tip no longer follows the unsettled writes. A summary notes only whether an answer came, since nothing read the bytes. It keeps their place in the encoding, so old summaries decode as before.

## Options
| option | why not |
| --- | --- |
| Read the last 3 s of the log at each election. | It needs no second state. But a hall's flood has about 3,600 writes in 3 s for each cell, and a node may win 14 elections within one deadline. We estimated 10 ms for that, and didn't build it. |
| Replay the log's statements for the writes that are read back. | A receipt that the leader knows and hasn't logged would be lost, and the write would hold back its repeats for a minute. So they enter as settled, and only a drop is read. |
| Link each attempt to the one before, as the old buckets did. | The buckets went by command and id, so `run_once` searched every unsettled write. By command alone, a heartbeat without receipts would visit up to 32,768 attempts. The table has each attempt's id beside its place instead. |
| Give followers no entries, and look a write up in the log as its outcome commits. | It is shorter. But it dates another leader's refusal up to 45 ms later, which changes whose writes are withdrawn, and no rule was to change. |
| One time for each attempt. | The judge's time survives a restart through `Ages`, and is up to 250 ms late. The expiry is exact, and a restart loses it. Either alone changes verdicts. |

## The comparison
The branch `repeats-shadow` runs the old `Commands` and `Tries` beside the new index, with a plain search of the log for `Runs` and `Inherited`. It compares each verdict, each question to a node and each exception 10.
The plan was 100,000 seeds before the switch. We switched after 3,000, since three others were waiting for the files, and ran the rest afterwards.

| run | seeds | result |
| --- | --- | --- |
| Neither forgets a settled write | 112,000 in five modes, 39,000 of them with `--repeats` | All of 35 million verdicts other than "new" were equal. Two further seeds differed in an admission. |
| Both forget | 20,000 | 170 of 7 million verdicts differed, by when each had compacted its list. That is [bug 2460](bugs/2460-settled-write-forgotten-too-soon.md), which was fixed after these runs. Seven admissions differed, all in one batch of seeds. |
| Every write passes for a datagram | 300 | Half a percent differed. The old index waited for an outcome to be logged, and the new one takes it once the leader knows it. |

The two seeds are 51250, and 514056 with `--no-ids`. They differ in whether a write is withdrawn as `duplicate`, one in each direction. Both have exception 10, a restart, and a wall clock that steps by a day.
We suppose that a restarted node dates an open try a day back, and that the two indexes give it up at different tidyings. That wasn't proved, and the seven weren't traced.

The simulator has no UDP, so the rule for datagrams rests on the crate's tests and on four fault cases.

## What it gained and cost
- **Lines: none.** The crate grew by about 240 and the cell shrank by about as much.
- **Instructions: 2%.** Under callgrind, a write in the cell's `throughput` example took 60,700 on three engines before and 59,600 after, with start-up and without SHA-256. That build had no link-time optimisation. The summary's single pass over an outcomes record is part of it.
- A leader holds the unsettled writes twice, and not three times. Each node still decodes a write as it arrives, as it is applied and as it is sealed, and takes its digest at the last two. Avoiding that means keeping the decoded fields beside each entry of the log, which we didn't try.
- A cell with `run_once` or UDP keeps 3 s of settled writes in the index, at about 200 bytes each.
- At a controller that gives exception 10, a write visits each recent attempt at its command, which the old tables didn't.

## Wrong guesses
- **That one index would be 400 lines shorter.** The four shared little but their tables. The rules differ in which writes count, by which clock and for how long, and each difference has a bug behind it.
- **That settled attempts could go at the next compaction, as before.** A cell that falls quiet has none, and would have kept 3 s of a flood for ever. The old test of `Runs` caught that. The index now looks again once the last of them is too old.
- The planted bug `drop-settles-nothing` was caught only if no compaction came before the retry. It now keeps the dropped write unsettled.

## Scripts that passed by their seeds
Before the move, a model ran the simulator's scripts twelve times with every seed shifted. Ten of about 480 failed at least once, in those runs or in a hundred more of the suspects.

| script | its luck | now |
| --- | --- | --- |
| `node_that_missed_the_record…` | It never met a second open case of [bug 416](bugs/416-stayer-misses-retirement.md). | That case is an expected failure of its own. |
| `an_election_has_no_list…` | No pause fell inside a turn. | The pause is taken off that turn. |
| `a_write_is_committed_while…` | One write happened to pass a poll, in 4 to 6 ms. | 400 pairs are sent, and the lower quartile must lie there. The shortest can be 2.6 ms, since a node may date a write early. |
| `leader_that_wakes_without…` | The leader never woke amid the election, which is [bug 250](bugs/250-woken-leader-costs-next-write.md)'s stated cost. | That is excused from 19.5 to 22 ms, if no successor logged the write. |
| `leader_that_wakes_as…` | Three probes fitted into the last millisecond. | The bound is 42.5 ms, and was 43. |
| `…notice_no_move` | No station gave up a passed poll and reset its connection. | Stations wait, and each answer must come within the old 5 s. |
| `resend_that_waits_out…` | The device took over 60 ms. | It always takes 100. |
| `…served_by_distant_nodes…` | The nodes elected a leader at all ([bug 2362](bugs/2362-distant-nodes-elect-nobody.md)). | They drift apart once they have one. |
| `a_node_that_soon_leads_again…` | The lead wasn't passing through the third node. | That node can't take it. |
| `the_lead_does_not_swing…` | A light load drew the lead within 6 s. | It has 10 s, and must have done so. |
