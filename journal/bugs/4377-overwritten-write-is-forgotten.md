# 4377: an overwritten write was forgotten, and its host's next loss mixed a lot

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
Two servers took turns with whole recipes, and a node's death took one's first setpoint. Or a panel trimmed under unit 255, and a reset took the server's next write under unit 1. Both lots started on the other host's value.

## Cause
A host's overwritten writes went once it was the last writer of nothing. And a write under the start's unit id ended every doubt under another id, even that of a loss which came later.

## Fix
Such writes now lie idle, and need their proof again once the host writes any setpoint. Only those of a connection that was closed in order go, or a panel that trims different setpoints on different days would cost lots. Another host's write under another id counts as a trim.

## Test
`python3 -m tools.faults 4377`, and `config/tests/interlocks.rs`.

## What it costs
A panel whose connection has broken since its last trim was overwritten costs one refusal at its next trim of another setpoint. The summary keeps the idle writes of hosts that never return. A repair under another unit id isn't tied to the writer's new connection, as in 4375.
