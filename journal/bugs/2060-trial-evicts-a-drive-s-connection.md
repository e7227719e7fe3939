# 2060: the trial of a second connection could stop a drive that evicts

## Found by
The model that wrote the trial, by reasoning.

## How it showed
In the line's model, a slow drive takes one connection and closes it for a new one. A commander and a screen use it through the gate, and `max_connections` is unset. The trial ends the connection that commands it.

## Cause
Two stations at once counted as evidence that the device takes two connections. A screen that was added after the gate is no such evidence.

## Fix
The trial [begins only on a connection that no drive can depend on](../second-connection.md#no-trial-under-a-drive).

At first an unanswered trial ended that guard, although a device that evicts looks the same while it stalls. Another model found that by reading. The guard now lasts until the device refuses or answers a further connection.

## Test
`a_drive_that_evicts_gets_no_trial_on_the_connection_that_commands_it`, `nor_does_it_after_a_trial_that_it_has_left_unanswered` and `a_drive_counts_as_commanded_until_its_connection_is_sure_to_end`.

## Cost
A slow device whose writer comes first and stays keeps one connection (bug 1548). So does one with two slots that ignores a third connection, if its writer comes before the second trial.

## Attempts
None.
