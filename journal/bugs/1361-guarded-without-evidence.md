# 1361: "Guarded throughout" for a time of which the copy knew nothing

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
An oven went to 260 °C while its cell was out of the plant file, and the state gave 180 as certain. A stopped node's folder vouched for any later time, and a new cell for yesterday.

## Cause
Time counted as guarded unless a note said otherwise. A removal left no layout, and only archives and exports were taken to end.

## Fix
[One account of guarded time](../guarded-time.md) bounds the time by the copy's records. A leader logs an empty list of controllers as a layout without a deadline, and readers also look at the revisions, which older chains have too. A page names the nodes that are out of the quorum.

## Test
`tests/audit/guard.rs`. Its tests that run the program fail on 0.5.0.

## Cost
A folder refuses a time after its last record, even if its node runs. Without a quorum, every present value is `unvouched`.

## What the first fix broke
A model that tested the fix found that, on the nodes' own files, all time from a rename to the next added controller was a lapse. A layout marks a rename just as it does a removal.
Counting a lapse only when an earlier digest returns would have called a device guarded that came back under another name. So the reader rebuilds both lists from their digests, by trying today's addresses with the names in the log's writes, and drops the lapse only if no address left. It tries at most 16,384 lists for each, and reads the period's writes once more.
The lapse stays where that fails: for a former name that no write bears, for swapped names, and for a list with a device that today's file lacks.
The test is `a_reload_that_only_renamed_a_controller_lost_none`. The test of a removed cell again tries a return that is marked as a change of names.

## The rule that replaced those
The guesses still gave false lapses after a new address, and a model that tested them found three more missed absences: one in an outage, one across another controller's rename, and one under a name that was used again.
Now [each node notes](../guarded-time.md#the-nodes-notes) when a device leaves its list or answers on the stations' network, and when that ends. The search through digests is gone.
The cases are `removed_controller_counts_as_guarded`, which was expected to fail, and `bypass_leaves_no_record`.

My first draft took a device's old address in another's hands for its return, and a node that heard late of a removal for a new lapse. Reading found both.

## What remains
No node notes a removal that began and ended while all three were off. Where an earlier release ran its own files, a cell's removal doesn't show, and a controller's only in a report that has both ends, if the same list came back. Each has a test that is expected to fail. In a chain of 0.5.0, `--changes` doesn't know of a removal.
A search has its note on unguarded time only if it covers one of the nodes' notes. A bypass that no node can see leaves no record.

A model that tested the notes found six faults. A bypass that was mended while the nodes were off never ended, and a second one within 15 s ended with the first. Open bypasses are now saved, and noted at the moment they are seen too.
Four are open. Any one node's `guarded` ends a lapse, even if that node is only cut off, or alone lists the controller again. A search inside a lapse has no note. Those have tests that are expected to fail. A lone node without a quorum sees no bypass, and that has no test yet.

It later found more, which are open and have no tests. A bypassed controller that is switched off counts as guarded again, even once it is back on the stations' network. Ending a bypass only on an answer from the isolated side should cure that and the cut-off node.
An absence that 0.5.0 passed over in an outage counts as guarded, which the rule on skipped revisions had caught if a name changed too.
False lapses follow if all three nodes are replaced during an absence, if a cut-off node runs an old bundle, or if a controller changes both name and address and another gets the old address.
