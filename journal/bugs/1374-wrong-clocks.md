# 1374: a wrong or corrected clock gave wrong answers

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
After a step back, reports lost a release or a connection, a state was certain of an old value, a lot swallowed the next, and a search left out offloaded writes. One slow clock marked two years as released.

## Cause
Only writes showed where a time lies, and no reader looked at the notes of steps. A release kept the date that its first clock gave it.

## Fix
Every record that is logged as it happens marks a place, and so does a step. A write that is dated too early, and a step within a day, widen the stretch of doubt. Notes on lots aren't compared across a step. The summary keeps the spans that clocks showed twice, so a search knows when to turn to the archive. A node dates a release by its own clock, and anew after a step.

## Test
`tests/audit/clocks.rs`, `tests/audit/truth` and `a_step_of_the_clock_moves_the_start_of_a_release_for_good`.

## Wrong guesses
The first rule passed the scripts on states and reports, and the seeded model then failed in 7 of 40 histories, apparently all by a stepped clock. Hence the rule on steps.
When the slow clock still tainted the past, I blamed the nodes that hear of a release. The cause was a reader that took a two-year-old `released` note for an open release.

For a while a node noted its release again at each step. A second model showed that a step into a wrong time then logged a release that never was, so only the next ordinary note has the new date.

## What the records alone couldn't show
In each of these, two histories give the same records.

- **A release that began under a fast clock also counts for the hour after that false time.** The chain has a release at 615 s, a step back of 600 s and an end at 30 s. Either the first clock was fast, or it was right and the step was the error. In the second case the cell really was released from 615 to 630 s, so dropping that time could call a release guarded.
- **A clock that is corrected while its node is down leaves no step.** A write at 15 s is dated 615 s, and the node starts again at 700 s. That is also the chain of a right clock and a write at 615 s. If the node returns before 615 s, the next write is dated before an earlier record, which readers do notice.

## The rule that ended those
The nodes now go by [the median of their clocks](../median-of-clocks.md), so one wrong clock writes neither history. The two expected failures gave the reader only those records, and can never pass. The case `clock_corrected_while_its_node_is_down` replaces both on real nodes, and shows the fault on 0.6.0.

What is left is an assumption. Two clocks are wrong alike and the third is right, or the third is wrong and those two are right. The nodes hear the same. Chains from before 0.7.0 can't be dated anew either.
