# 1321: after stalls on a line without ids, answers go to the wrong requests

## Found by
A model that read the journal and the manual for faults that they admit.

## How it showed
This is the rest of bug 19. A unit stalled on a write across a change of leader, and its old confirmation confirmed a write that it never heard.

## Cause
A new leader knew only of each controller's newest unanswered write, and forgot that once any other unit had answered one.

## Fix
Every node keeps from the chain the writes that had no answer, until their own unit answers a later one. A new leader's line enters them as owed.

**Still open:** an earlier leader's reads, a write from before the records that a restarted node has in memory, and a unit that stalls four times in a row and whose replies all look alike. Bug 19 argues that no rule can tell the last from a sound unit.
The one wrong answer in 20,000 seeds of the line's model is the first of these. In seed 18579, a unit that refuses probes stalls twice in a row across a takeover. Its refusal of the old leader's probe passes for that of the new one's, which then goes to a poll. The aimed seeds of bug 454 are still untraced.

## Test
`stalled_unit_confirms_successors_write` shows the fault on 0.5.0, and passes. The simulator's test of bug 31 without ids no longer finds its wrong answer, and now demands that. `many_stalls_confirm_wrong_write` is still expected to show its fault. So is `nor_does_it_confirm_a_write_like_the_stalled_one`, whose line has no chain to learn from.

## Cost
After a change of leader, the first write like one that went unanswered can lose its confirmation. A second model showed that this holds even if the unit has since answered polls, which the chain doesn't show. We kept it, since a false confirmation is worse.

## Attempts
A read before each unit's first write wasn't tried again, since a write with the default deadline would still expire behind it.

## In 0.7.0
The summary now keeps each unit's unanswered write, so a restart no longer forgets it, and `nor_does_it_confirm_a_write_like_the_stalled_one` passes. The rest is among the assumptions of [bug 19](019-late-reply-shifts-answers.md).
