# 4053: one wrong clock empties a report, hides a power cut, or hides writes

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## How it showed
With one follower ten minutes slow, a report said "The gate ran throughout" and "0 in all". After a power cut, a leader with a dead clock battery hid the break. A node with a slow clock that restarted in a cut dated writes an hour off, and a search lacked them with no note.

## Cause
Readers on a node took the machine's clock, and cut the period to it. A break ended at its term's time, which two nodes that disagree can't check. Nothing looked for records from before a clock was set right.

## Fix
- A node's readers go by the time that dates its records. The present is never before the last record, and a report that would begin after it is refused.
- A break's end moves by the step with which its leader's clock was set right. One that would still end before it began lasts until the first record of a later time.
- A search has a note if a write that came in its time was dated outside it.
- A search looks for open lapses both where the records first pass its start, and where they last do. The model found that one: a misdated term, blocks later, hid a cell's removal.
- A node whose time isn't settled keeps asking a peer that is cut off, as it did one that was starting.

The dates themselves stay wrong, which is [4300](4300-returning-node-misdates-writes.md).

## Tests
The cases `slow_clock_empties_a_report`, `dead_clock_battery_hides_a_break`, `returning_node_misdates_writes_that_run` and `lone_start_misdates_refused_writes`. In `crates/qgate/tests/audit`, the last two of `clocks`, and the model's `lose_power`.

## What it costs
A search by time also reads the events of each run whose times overlap its neighbour's.
