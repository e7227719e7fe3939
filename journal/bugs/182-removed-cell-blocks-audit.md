# A removed cell without a quorum stopped searches, the feed and the witness for good

## Found by
A model that was asked to break the first fixes.

## How it showed
A cell was taken out before it ever ran, or its nodes got new disks after its removal. Searches over HTTP were refused, no round of the feed or the witness succeeded, and three empty copies raised an alarm.

## Cause
Readers waited for a quorum of every cell in the roster, and such a cell never gets one.

## Fix
If all of its listed nodes answer, a removed cell is read from its longest copy. [When an answer is whole](../whole-answers.md#removed-cells) has the rule.

That fix also silenced the witness if every copy was erased. It now raises an alarm if it has seen the cell signed and the nodes are still listed. A new file ends that alarm, like any other.

## Test
The tests of `tests/audit/wholeness.rs` that use `stranded`. The one on empty copies expected no alarm, and passed, before the second fix.

## Cost
A search that covers such a cell asks the nodes twice, 200 ms apart.

## Attempts
Leaving such a cell out would have been simpler, but one node may hold all of its records.
