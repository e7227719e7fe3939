# Unsent writes stayed in doubt after a move or a crash

## Found by
A model that tested 49e09ef on real processes.

## How it showed
A cell was moved off its leader with a long queue, and 12 writes that never left stayed `in_doubt`. So did 1,325 drops when a leader crashed while both followers' disks were frozen.

## Cause
The leaving node threw its queue away after 3 s. The crashed leader had logged its drops, but only in records that the next leader replaced, and its boot memo was too short to hold them.

## Fix
After 3 s the leaving node drops its queue, and stays to say so. A node that starts takes the outcomes in its uncommitted records for known, and tells them to the leader.

## Test
`writes_that_the_old_leader_has_no_time_to_send_are_marked_as_dropped` and `outcome_that_only_a_dead_leaders_own_log_holds_is_told_when_it_returns`. The case `crash_forgets_drops` has 88,000 such drops on real nodes, and leaves 1,350 in doubt without the fix.

## Cost
A move can take up to 2 s longer.

## Attempts
We first had the engine tell its peers as the cell was removed. The node closes its links in the same step, so the word never left.

On a machine with a load of about 50, that case once left 335 of 77,800 writes in doubt with the fix. That is untraced. The node may not have dropped them yet when it was killed, since the case waits a fixed 2 s.

The case `crash_forgets_drops` waits a fixed 2 s for the node to drop its flood, and a throttled node still had 2,163 writes unread by then. A version that waited on the node's counters failed once in 35 runs, with 50 of 75,496 writes in doubt. That run's data was lost. Late drops from the warm-up may have ended its wait early, but a fault of the product isn't ruled out. The case is unchanged.
