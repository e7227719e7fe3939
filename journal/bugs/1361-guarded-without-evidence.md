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

## What the notes got wrong
A model that tested the notes found these faults on real nodes.

| fault | cause | fix and test |
| --- | --- | --- |
| A bypass that was mended while the nodes were off never ended. | Open bypasses weren't saved. | They are. |
| A bypass ended when its controller was switched off, or one node was cut off. | A node took silence for an end. | Only an answer from the isolated side ends one (`silence_ends_a_bypass`). |
| One follower's reload ended an absence. | A node went by its own list. | It waits until the chain has that list (`an_absence_ends_only_when_the_chain_lists_the_device_again`). |
| A bypass in an outage left no record. | Only an address's holder probed for the controller, and a lone node held none. | Every node of a retrofit probes, which costs an ARP packet for each address every 10 s (`bypass_in_an_outage_leaves_no_record`). |
| A search or an export inside a lapse had no note. | It saw only the notes in its range. | It reads the events of the two hours before, and those that were logged later about earlier times. The seal has a field for it (`a_search_inside_a_lapse_has_a_note_of_it`, and the test after it). |
| A second bypass ended with the first. | Its start is dated back, to before that end. | It is also noted from just after that end (`a_second_bypass_counts_from_the_end_of_the_first`). |

Reading found that removing a bypassed controller ended its absence at once, with the note that ended the bypass. That note is now left out.

The fix for one follower's reload at first held back an absence's beginning too, until the node's next look at the chain. For that second after an outage, a lent device's old value was certain again. I hadn't run the cases of bug 1523, and CI found it. The beginning is now offered as the device returns.

The expected failure for the cut-off node asked readers to let each node end only its own lapse. I chose against that: a node that died during a bypass would leave it open for good, and one that returned late would stretch it. So the nodes need evidence for an end. I took the cases above for that test's replacement, and was wrong: a model then showed [bug 1867](1867-one-node-ends-a-spares-bypass.md), and the test is back.

The seal's new field at first made an export that began in a short absence doubt every controller to its end. It is now set only if the export's own notes don't show the lapse whole (`an_export_that_has_the_end_of_a_lapse_doubts_only_that_lapse`).
That test showed an older fault. A period's records begin at its first write, so in a quiet cell its notes lay before it, where readers knew only the newest. A report inside the first of two lapses, or late in a long one, said "Guarded throughout". Readers now also read the notes of the two hours before (`a_second_lapse_of_a_quiet_cell_hides_no_first_one`, and the test before it).

## The end of it
Three ways were left: a removal while all three nodes were off, one under an earlier release on its own files, and one that 0.5.0 passed over in an outage. The first is now [a break](../reading-breaks.md), and no record from before 0.7.0 gets the good verdict.
A write to a controller ends its noted absence, so one whose nodes were replaced no longer lasts. The tests are in `tests/audit/breaks.rs`, and the case `single_faults_leave_a_lot_guarded` shows that the doubt stays rare.
The nodes [no longer note absences](../bypasses.md#absences), which ends the false lapses. On real nodes, `absence_in_an_outage_counts_as_guarded` and `lapse_that_never_was` fail on 0.6.0. The second replaces two unit tests of the accounting that was deleted.
