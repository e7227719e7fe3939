# 1160: `watch` misses a change that is made while its node restarts

## Found by
A model, while it designed `watch`.

## How it shows
Somebody changes a setpoint at the panel while all three nodes are down, or before a restarted node has led and passed a poll of that address. No `observed` record follows, and `state` goes on giving the written value, as it does without `watch`.
A change during a takeover by a node that has kept running is found.

## Cause
The expected values are in memory. A starting node folds only the records that aren't sealed yet, and takes the other values from its first polls.

## Fix
The leader logs its first polls, and marks them as unjudged. `log`, `feed`, `state` and `report` hold such a record against the ledger before it. [The journal](../watch.md#one-rule-for-three-faults) has the options, and what is still missed.

## Test
`watch_misses_a_change_in_an_outage` in `tools/faults/cases`, and `crates/qgate/tests/audit/polls.rs`.
