# After a change of leader, polls on a line without ids got each other's values

## Found by
Several models that tested 49e09ef.

## How it showed
Screens polled single registers through a serial gateway. Whenever the lead moved, each poll got the value of the poll before it until the line fell idle. `match_replies = "order"` did the same.

## Cause
Only the process that had lost a request knew of it. Its successor took the pending reply for the answer to its probe, or sent no probe at all.

## Fix
A new leader assumes that each unit owes it a reply of any shape. [Replies without ids](../replies-without-ids.md) has the rule. The engine also wakes every line at an election, so that one which is already connected hears of it.

## Test
`a_new_leader_gives_nobody_the_reply_that_its_predecessor_was_owed` and the random `stalls_refusals_and_takeovers_give_nobody_another_s_answer`, in `device-io/tests/line/model/late_replies.rs`.

## Cost
After a change of leader such a line serves nobody for `timeout_ms`, once for each unit that is asked in the first three `timeout_ms`. A planned handover pays this too. A probe that is refused doubles it, and one that is ignored quadruples it.

## Attempts
- Silence alone failed in 1 of the first 2,100 random runs, when the new leader's own first probe stalled.
- One more probe of another size then failed when that timed out too, and again when the device refused both. The withheld request now simply stays owed.
- Treating a cell's first leader as a successor cost every new cell its first second, with no predecessor to fear.
