# 1389: a node halts or never catches up, or an ended release spreads again

## Found by
Models that had written none of the product. This number gathers bugs 1086, 446, 442 and 453, and what was left of 13, 40 and 420.

## How it showed
See those files.

## Cause
In 1086, a replaced machine's answer as a full member went on counting after it had learnt that it was none. In 446, the archiver mended only the damage that it happened to read.

## Fix
A node that begins to recover withdraws that claim from the answers that it has given. Each archive run also checks the node's own copies of the four segments that it reads again.

Once a node that was down during a prune has caught up, an archive run moves its copy of the pruned records to `damaged`, and says so.

[Bug 453](453-upgrade-spreads-ended-release.md) has its fix in its own file.

**Still open** are [bug 442](442-old-damage-blocks-catch-up.md), whose fix was undone, the case of 453 with a new disk, and those of 13 and 40 that take wrong clocks. Where the archive has a sound copy of a segment, its runs mend the nodes' copies, and the catch-up then goes on.

## Test
`replaced_machine_that_joins_afresh_halts_no_recovering_node` runs the seed of 1086, which failed just before the fix. Later changes to the simulator may take that seed elsewhere. `damage_in_the_middle_of_a_segment_that_the_archive_has_is_mended` used to be expected to fail.
`a_node_that_was_down_while_a_segment_filled_and_was_pruned_gives_up_its_part` was expected to fail, and asked too much. Before the node has caught up, its copy can't be told from the live chain of a cell that has begun afresh, and must stay. The test now shows both times.
The ways with a release or a wrong clock have no test. Three stagings of a release on real nodes showed no fault within 30 s. In two, a new disk heard only one peer, and so took up nothing. In the third it heard both, and had copied the release's end in time.

## Cost
An archive run reads up to four more segments of each cell.
