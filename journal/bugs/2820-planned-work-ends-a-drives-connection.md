# 2820: planned work ends a drive's connection

## Found by
A model that tried 0.6.0 as a plant's engineer.

## How it showed
A drive that watches its connection tripped at all six planned reboots of its leader, and at each of four changes of `timeout_ms`. Its station saw no error, and `diff` gave no warning.

## Cause
Every leader made its own connection, and almost every setting of a controller made a new one.

## Fix
[The connection goes along](../carrying-a-controllers-connection.md) with the lead, and stays open under new settings unless its address or framing changes.

## Test
The cases `planned_work_trips_a_drive` and `carried_connection_answers_the_old_machine`, and `handover::controllers` in the simulator.

## Cost
See that entry.
