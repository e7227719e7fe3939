# 1523: a device that was lent during an outage kept its values as certain

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
Another cell set it to 2600, and the first gave 1800 as certain.

## Cause
Without a quorum, no list was logged. The last one was equal to the one in the chain.

## Fix
A node remembers when a name last lost its device, and as leader logs a change of names even for an equal list. A report that has such a change and a skipped revision counts a lapse.

## Test
The case `state_is_certain_of_a_device_that_was_lent`.

## What the first fix broke
A model that tested the fix found a false renaming at the first failover after a controller was added and taken out again. Values turned uncertain, and `watch` lost an alarm.
A removal had marked every remembered list as interrupted, even the one that came back, and a follower's mark lay after the leader's layout. Now only a list that had the lost name is marked. The test is `only_a_list_that_lost_a_device_was_interrupted`.
A follower that alone had another list for a while still logs a change of names when it next leads.

The same model found that a trial in one hall made another "Not guarded", since the trial uses up a number. A leader logs each list that it gets, even without a quorum. So a skipped revision is now no lapse if no term began since the last write, and each layout since then has a logged revision's list. The test is in `tests/audit/skips.rs`.
With a change of leader in that time, the chain can't tell a trial from an outage, and the lapse stays.

## The rule that replaced those
That memory was lost in a restart, and a lone follower's list still cost `watch` an alarm. Both it and the rule on skipped revisions are gone, with their tests. [Each node notes an absence](../guarded-time.md#the-nodes-notes), and keeps the note on disk until the chain has it.
The case `restart_forgets_a_lent_device` was expected to fail, and passes.
`lone_followers_list_puts_values_in_doubt` fails under the old rule.
