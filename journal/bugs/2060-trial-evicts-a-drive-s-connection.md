# 2060: the trial of a second connection can stop a drive that evicts

## Found by
The model that wrote the trial, by reasoning.

## How it showed
In the line's model, a slow drive takes one connection and closes it for a new one. A commander and a screen use it through the gate, and `max_connections` is unset. The trial ends the connection that commands it.

## Cause
Two stations at once count as evidence that the device takes two connections. A screen that was added after the gate is no such evidence.

## Fix
None. It happens once for each node's process, costs no request, and `status` then names `max_connections = 1`, which prevents it.

## Test
`nor_does_the_trial_stop_one_that_has_more_stations_than_it_takes` is expected to fail.

## Cost
None.

## Attempts
[The design](../second-connection.md#options) has two that never risk a drive, and why each leaves recipes with holes. A trial of every idle device at commissioning, whose result the chain keeps, would end this bug.
