# One set of rules for each write

Since 0.7.0, a revision that changes a port [needs all three nodes](ports-need-three-nodes.md). The rest of this design stands.

## The problem
Three nodes take up a revision at three moments, and a paused or cut-off node much later. Each judged its own stations, so a laptop that had been shut out
could still write through the node that lagged. The chain could not say which rules a write had come under.

## Options
| option | verdict |
| --- | --- |
| Each node switches when it applies the `revision` record | A write that it judged just before can land after the record, so this isn't exact. |
| Each write carries the revision that judged it, and the leader drops a mismatch | Exact and cheap. But every write in flight at the switch is lost, in every cell, and so is every write through a node that can't run the revision. |
| The same, but the leader judges a mismatch again | No needless loss. But the mark must be set where the request is judged and survive every queue up to the proposal. |
| The leader judges every write again (kept) | No mark, and no change to a write's path or its record. It costs one look-up by host, and nothing in a plant without stations or revisions. |

Only the last was built, since the others fail the requirement or only add to it.

The leader also corrects the station's name and the `denied` flag in the record. It can't undo a refusal, because the arrival node has already told the station.
Such a write is logged as `revised`, so that `denied` always means that the chain's own rules forbid it.

## When the leader logs a revision
Logging it as soon as the leader runs it is simplest. But if that leader then dies, the other two have a record of rules that neither has, and one fault stops the cell.
Waiting for all three would let one dead node hold back a revocation. So it waits for two, and any majority then has a copy.

A leader without the rules drops writes, since guessing could let through what was revoked. Three things keep that short. The lead is not handed to a node that
lacks them, a leader that lacks them hands it to one that has them, and a node fetches them by the chain's hash even if it can't run the revision itself.

All copies can be lost, as when a cell is restored from the archive with old bundles. Any later `apply` mends that. If the administrator's key folder is old too,
`--after` lets a new revision follow one of which only the hash is left. I had missed that case at first, and the cell would have refused writes for good.

## The test
`crates/qgate/tests/node/switching.rs` has nine stations write through all three nodes, while each revision shuts out another host and renames every station.
A node is killed, paused or cut off at a random moment of each `apply`. The checker works out each write's verdict and name from the `revision` event before it.

| faults | forwarded | denied | revised | other drops |
| --- | --- | --- | --- | --- |
| Kills and pauses, 8 revisions | 3,980 | 698 | 47 | 19 |
| Cuts, 6 revisions | 3,233 | 332 | 132 | 14 |

With the leader's judgement taken out, the checker failed at the first change in both runs. Without the handover, a leader that lacked the rules kept the lead.

The simulator checks the same in `crates/testing/sim/tests/revisions.rs`, with twelve revisions in 600 ms among kills, power cuts, pauses, stops and cuts. 5,000 seeds passed.
Its nodes refuse nothing on arrival, so only the real processes test that path.

It first failed on many seeds, for a mistake that both checkers shared. They wanted every write to bear its revision's name for the station, but a leader that lacks the rules
can't know that name. They now demand it of each write that ran or was denied. Nineteen more seeds failed because my script left nodes stopped. I first blamed a leader that
gave up the lead before it had logged the revision that it runs. That changed no seed, but the order was wrong, and it now logs first.

## What it costs
In a hall's flood with one station rule, `perf` gave the second judgement 0.35% of the event loops' samples, in a build without link-time optimisation.
I first compared whole floods with and without revisions, but on a shared disk those without lost between 863 and 36,667 writes, which hid any difference.

## Three holes that the first version left
Each now has a test in `switching.rs`. They hold one or two nodes back by occupying a port, so they need no race.

**The first revision.** With no record yet, the leader judged nothing. A node that ran revision 1 alone denied writes by it, and also let through writes that the plant file forbade.

| option | verdict |
| --- | --- |
| Log the first revision as soon as one node runs it | The loss of that node stops the cell. |
| Drop every write through that node until the record | Loses writes to unchanged controllers in every first `apply`. |
| The leader's plant file stands in for revision 0 (kept) | The same rule as afterwards. A leader that started on a revision has no such file, and hands over the lead. |

It stands in only once some node runs a revision. The manual had claimed more, as a model showed by reloading two nodes of three. Plants that use only files keep the rule of 0.4.0,
that each node judges by its own, and `status` fails while one honours a revoked right. A leader's file would be no surer, since the lead can move to the node that was missed.

That needs the leader to hear of a revision before any write that it has judged. The ports changed in one command to the event loop and the revision in the next, so now one does both.

**Lists of controllers.** I expected these to be harmless, since a write needs its node and the leader to agree on the name and the device. But the leader agrees with itself.
One that ran a revision ahead of the chain, with two addresses swapped, judged a write by the old oven's rules and sent it to the belt. The leader now also compares the device
with that of the chain's revision. Comparing all of a controller's settings would stop a whole plant's writes during each change of a default, and the others decide no verdict.

**Polls.** A read in `logged_reads` is a write, and a node that lagged passed it as a poll, unlogged and unjudged. The node that serves a poll now refuses such a one.
It tests one flag, and does more only while the three nodes and the chain differ. It can't judge who may read, since a relayed poll carries only three bytes of its host.

That test passed any poll on a node that lacked the chain's revision, while the same node dropped every write. A model restored a cell with old bundles, and three reads that the lost revision logs
reached the controller unlogged (bug 1101). Such a node now passes no poll. A flag in the `revision` event for "logs some reads" would have kept most plants' polls going, but that changes the record for a state that one `apply` ends.
The stricter rule at first blinded a lone node that had restarted ahead of its chain, since a node looked on its own shelf only after hearing a peer. It now looks every 5 s at most.

Switching the ports themselves at the record would cover all of this, but a node learns of the record late, so it is the inexact first option above.

## What revisions don't make needless
The plan was to delete the code for nodes whose plant files disagree. None of it can go, for two reasons. A plant may go on with files and reloads for ever.
And after its first `apply`, its nodes still disagree for a while, since each opens its ports and lines when it takes up a revision.

| code | why it stays, even in a plant with revisions |
| --- | --- |
| `Layout` records | A new leader must know which device an inherited write meant, and for how long to hold it. It may lack that write's revision. Released chains have these records too. |
| `Listing` | It is how peers learn which revision a node runs. It also keeps a node with old files from polling a device, or claiming an address, that has gone to another cell. The chain's revision stops only its writes. |
| `controllers/identity.rs` | It keeps a device's queue and holds through a rename, and finds the device of a request from a node with another list. |
| `rule_notes.rs` | A `revision` event has only a hash and a reason. These notes tell a feed or an export what changed. Each is its node's own account, and may come before the event. |
| `owed_notes.rs` | It now also keeps the person and the reason of an order that was given without a quorum. |
| `Edition` and `Honoured` | `status` and `diff` compare an administrator's unapplied files with the nodes', and those have no revision's hash yet. |
| `plant_differs` in a peer's greeting | It is what starts a fetch of the newer revision. |
| The watch on the tags' file | Until the first revision, an edit on one node changes its searches. |

Ending files and reloads would allow deleting only the part of `rule_notes.rs` that remembers the last plant file.
