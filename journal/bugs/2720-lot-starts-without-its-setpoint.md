# 2720: a lot starts although one of its setpoints was lost

## Found by
A model that tried 0.6.0 as a new user would, with FUXA.

## How it showed
The gate dropped a setpoint, FUXA went on and reported success, and the gate passed the start. With the best settings and a leader that was paused for 300 ms, 2 of 3 lots that started had a mixed recipe.

## Cause
Each write was judged by itself.

## Fix
[Interlocks](../interlock.md).

## Test
`start_without_its_setpoint` among the faults on real processes, the simulator's `recipes`, and config's `interlocks`.

## Cost
The chain's summary follows each write's addresses until its outcome.
