# 4373: a panel that had gone cost a healthy server a lot

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
A panel had a write outside the interlock rejected, trimmed a setpoint and disconnected. The server's second whole download was refused.

## Cause
The panel counted as the last writer of another address, though that was no setpoint.

## Fix
Only followed addresses count. A setpoint of another interlock or unit still does, which errs on the safe side.

## Test
`python3 -m tools.faults 4373`, and `config/tests/interlocks.rs`.

## What it costs
Nothing.
