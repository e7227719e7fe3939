# 2102: a lot ran on the last lot's setpoint, and its report said that nothing was dropped

## Found by
A model that compared the gate with a plain cable, on real nodes of 0.6.0.

## How it showed
A batch server's 205 °C was dropped, and its next write began the lot. The oven ran at 160 °C, and the report said "None was dropped or is doubtful".

## Cause
A report lists only the drops of its own period, and a ledger forgot any write that didn't run.

## Fix
A ledger keeps [each address's latest such write](../writes-that-did-not-run.md), and states and reports mark the value.

## Test
`tests/audit/misses.rs`, and the console's `lots.mjs`.
