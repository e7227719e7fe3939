# 520: a retry under a new id runs again, and the log doesn't link the two

## Found by
A model that ran real pymodbus and libmodbus applications against 0.4.0, and killed their node under a write.

## How it showed
Each application called again after its error. The command ran twice, and neither line had `retry_of`. The double run of [bug 481](481-short-cut-runs-retry.md) had no mark either, even under one id.

## Cause
The reader asked for the same transaction id, and for an original that its controller hadn't answered. The chain didn't say whether the station had had the answer.

## Fix
The chain has [receipts](../repeats-from-the-chain.md), and the mark follows from those under any id. The retry still runs, since it can't be told from a new command.

## Test
The case `retry_under_new_id_is_unmarked`. It finds all three of its retries unmarked on 0.4.0, and also demands that 60 repeated setpoints have no mark.
`planned_stop_marks_repeats` demands the same across a handover, which the first form of the fix failed in four runs of five.

## Cost
A search reads up to a minute of the chain before its first line, where it read ten seconds.
