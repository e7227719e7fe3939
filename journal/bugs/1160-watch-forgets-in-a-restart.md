# 1160: `watch` misses a change that is made while its node restarts

## Found by
A model, while it designed `watch`. `after_a_gap_in_its_records_it_waits_for_the_writes_that_it_has_missed` shows it: the first poll after the gap raises no alarm, though it contradicts the last write.

## How it shows
Somebody changes a setpoint at the panel while all three nodes are down, or before a restarted node has led and passed a poll of that address. No `observed` record follows, and `state` goes on giving the written value, as it does without `watch`.
A change during a takeover by a node that has kept running is found.

## Cause
The expected values are in memory. A starting node folds only the records that aren't sealed yet, and takes the other values from its first polls.

## Fix
None. A starting node could read the values from its segments' outlines, which hold them for `state`. The engine has no way to ask for those yet.
