# The last failing seeds

## The problem
Of 450,000 seeds, [22 failed](closes-and-refusals.md#what-still-fails), and most were not traced. Some read like the worst that a gate can do: a false confirmation, a wrong answer in the chain, and a late write without a mark.
We traced one or more of each kind, and then every failure of further sweeps. A seed means the same run only on the commit that it names.

## Where the product was wrong
| seed | what happened | fix |
| --- | --- | --- |
| `--repeats` 54107427 and 901020590 | A pipeline's equal second frame was held up, and passed for a retry. | [Bug 621](bugs/621-timer-shifts-an-unseen-pipeline.md) |
| `--repeats` 54426628 and 54346486 | A pipeline showed itself only after its gap. | [Bug 1080](bugs/1080-lone-gap-shifts-pipeline.md) |
| `--no-ids` 54159582 | The count of barred writes waited in memory. | [Bug 1081](bugs/1081-barred-writes-lose-their-count.md) |
| `--repeats` 903044902 | A pause took 7.5 ms from a timeout. | [Bug 1083](bugs/1083-pause-shortens-timeout.md) |
| `--lossy` 904051554 | A reset that an answer drew after a pause passed for a prompt close. | [Bug 1084](bugs/1084-pause-makes-reset-a-farewell.md) |
| `--repeats` 905259324 | An old reply left after the first byte of the next request had come. | [Bug 1085](bugs/1085-first-byte-goes-unseen.md) |
| `--repeats` 54027219 and 902022194 | A broadcast held its controller. | None. [Bug 1082](bugs/1082-broadcast-holds-slow-acknowledger.md) is open, and two checkers excuse just that case. |

For the first two we weighed one rule that would end the whole kind: close a connection without ids after any silence. It would turn each drop into a reconnection for the commonest such station, which waits for each reply.
The two rules that we chose close only on evidence: a try that meets an open one, or a pipeline behind a gap.

## Where a checker or a model was wrong
| seed | what happened | change |
| --- | --- | --- |
| `--no-ids` 54319861 | An old leader's write lay in a stall for 400 ms with `transit_max_ms` at 0, and its exception went to the new leader's write. The manual assumes that away, and only polls had the excuse. | Writes have it, from the stray write's arrival until the line falls idle. |
| `--repeats` 54306507 | The write did have `maybe_late`, and the message said "logged as on time". The checker wanted `late`, since it took four writes in one segment for a habit of prompt answers. | A habit takes two rounds, as in the line. The message names the mark. |
| `--repeats` 54218454 | A station with one id and a timeout of 170 ms retried across a lost answer, and so got two. A cable does the same, and the manual assumes a longer timeout. | Its connection isn't judged once the next request meets that second answer. |
| `--repeats` 54066229 | A leader gave a resend the first answer, and was lost before it logged that. The counter was right, and the chain says `in_doubt`. | An answer without a run counts as a resend. |
| `--lossy` 54125185 | A counter of four ids sent equal frames on two connections at once. That is just how a resend looks that has passed its original. | See the next section. |
| `--lossy` 901011912 | A station with a timeout of 38 ms kept its connection, and its new count reached an id that it had given up. | The model closes, as the manual tells it to. |
| `--repeats` 902041683 | The model lost track of a count when a retry came 107 requests later. | It looks back over 320. |
| `--repeats` 903022135 | A retry ran 295.8 ms into a window of 300, which had begun at an arrival that was dated early. | The window begins at the logged arrival, whose error `TrueOutcomes` bounds. |
| `--lossy` 903018584 and `--repeats` 903040035 | A new holder of a floating address reset a station, whose own reset then reached the old holder and passed for a prompt close. But a tickle works only if the station sends to the new holder. | A station's reset goes to the node that last announced the address. |
| `--repeats` 903017740 | An answer left as its address moved, so it got no receipt and its repeat was held back. | That is no calm cell. |

We first took the two false receipts for the product's fault, and weighed keeping a reset's receipt back until the node had heard from its leader. That would have delayed every repeat of a station that closes with a reset.

## Two checkers that were too wide
`TrueReceipts` excused all the time in which a request ahead was under way. It no longer does if that one lay in a stall or outlasted its timeout, which the manual counts as the gate's time.

`OnlyRepeatsHeldBack` let a write be held back for any equal frame that a later connection sent while it was open. Now that frame must be a try of the same command.
We couldn't stop there, since no gate sees which frames are one command. So another command is excused too if it has the very marks of a resend: it came no sooner, and its connection hadn't counted up to its id. That is the form of the seed 54125185.

## A planted bug that escaped
`status-overtakes-the-lists` had lost its test [a second time](bugs/422-planted-bug-uncaught.md), since the long lists of resends are gone. The guard now matters only to a cell with hundreds of unanswered writes.
With 250 controllers the planted bug still passed, because a node learns of its leader a round trip after the first status. `a_restarted_node_knows_of_every_unanswered_write_before_it_knows_who_leads` has 1,000, passes on one packet at a time, and catches it.

## The sweeps
Three tenths each had no option and `--repeats`, a fifth `--lossy`, and a tenth each `--scans` and `--no-ids`.

| code | first seed | seeds | failed |
| --- | --- | --- | --- |
| Before, 093ef182 | 901000000 | 200,000 | 8 |
| With the fixes of bugs 621, 1080 and 1081 | 902000000 | 200,000 | 4 |
| With more of the checkers' changes, 18cf30d7 | 903000000 | 300,000 | 7 |
| With the fix of bug 1083, 5bfba22e. We stopped it early. | 904000000 | 250,000 and part of 150,000 | 3 |
| With the fix of bug 1084, b20d365a. We stopped it after `--repeats`. | 905000000 | 300,000 | 4 |
| With the fix of bug 1085, 17ab15cd | 907000000 | 1,000,000 | 9 |
| With the fix of bug 1280, 3b59c1ec, in five modes without `--healthy` | 1301000000 | 50,000 | 0 |

Apart from those, `--healthy 1246000168` fails: a write is dropped as `held` in a change of leader with no fault, in a cell without a source address. It isn't traced.

With the stricter checkers of 0.6.0, 3 of 50,000 fresh seeds failed at 07ce8801. `--repeats 5002111` ran a `run_once` command twice, and is fixed. `--scans 5003218` logs a wait that is 3 ms off, and is an expected failure.
In `--repeats 5003080`, a cut kept a `run_once` try until its retry had got exception 10, and the try then ran. That is a form of bug 90. Later commits changed the seed's course, so it passes without a fix.

## What still fails
These are the nine of the million. None confirmed a write falsely, ran a retry twice or logged a false outcome.

| seed | what happened |
| --- | --- |
| 907212988 | A cell had moved off all three of its machines. One never heard of that, one came back empty and one from an old copy, and they began a second chain. The manual assumes that away, as [bug 93](bugs/093-old-nodes-start-second-chain.md). |
| `--scans` 907054197 | A replaced machine that ran on made a recovering node halt. This is [bug 1086](bugs/1086-replaced-machine-halts-a-recovering-node.md), which is open. |
| 907012338 | An equal new command ran 107 ms after the first on one connection, which passed for under 100 ms. A new term had dated the first late, and its node's wall clock was slewed by 8.3%. A retry that soon would have run too. |
| `--repeats` 907165123 and 907096806 | A pipeline's two equal polls passed for one. The first got the answer to the second, a later read of the same registers, and the connection closed. `TrueConfirmations` allows a pipeline only a poll's own answer. |
| 907079689, also with `--no-ids` and `--scans`, and `--no-ids` 907075558 | A flood left 2,300 to 4,800 writes in doubt, and an engine at rest held up to 4.6 MB, which is over the limit of `BoundedMemory`. We measured the cause only in the seed 903019063 below. |

These are from the earlier sweeps, and nothing was changed for them.

| seed | what happened |
| --- | --- |
| `--repeats` 905194947 | A poll waited a second for its connection's write in doubt, and had no reply 0.8 s later when its node lost power. A read-back waits a further `timeout_ms`, and `OneReply` allows a second in all. Its station had long closed. |
| `--repeats` 905115617 | With no fault, the lead moved while a busy controller had a write in flight. The cell had no source address, so one write was dropped as `held`. |
| `--lossy` 902039946 and `--repeats` 905119990 | After over 100 starts and a restored disk, a refused write is logged twice. This is [bug 452](bugs/452-restored-disk-logs-refusal-twice.md). |
| 904088508 | All three of a cell's former machines came back empty after their moves, and began a second chain. The manual assumes that away, as [bug 93](bugs/093-old-nodes-start-second-chain.md). |
| 904001823 | A stall kept a write until just before its station's timeout. Its exception 10 left 0.2 ms after the retry had come and before that was read, and the retry ran. The manual assumes that away, as [bug 503](bugs/503-an-old-refusal-is-taken-for-the-retrys.md). |
| `--lossy` and `--scans` 903019063 | A flood left 1,461 writes in doubt, and an engine at rest held 3.5 MB where `BoundedMemory` allows 2.8. A table of unsettled writes shrinks only below a quarter of its room, and had 8,192 places of 80 bytes for 1,900 writes. A leader has three such tables. |
