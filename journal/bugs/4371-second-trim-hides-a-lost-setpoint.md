# 4371: a second panel's trim hid a lost setpoint

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
One panel had set a setpoint before the server, and another trimmed it afterwards. A reset took the server's next write of it, and the lot started on the trimmed value.

## Cause
Each address kept only one overwritten write, and preferred the oldest.

## Fix
`trimmed.rs` keeps one for each host. That changes the summary of level 8, which had not been released.

## Test
`python3 -m tools.faults 4371`, and `config/tests/interlocks.rs`.

## What it costs
The summary has an entry for each host that was overwritten and still has a setpoint in place.
