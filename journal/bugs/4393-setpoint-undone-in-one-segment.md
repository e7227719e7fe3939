# 4393: a setpoint that an open write undoes is confirmed again

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A station sent "set 200" and its old frame for "set 100" in one segment. Both were confirmed, and the register ended at 200.

## Cause
The search for later writes read only the log, which didn't have the first yet.

## Fix
A resend gets its first answer only if its connection has no open write. Another connection's open write hasn't been confirmed, so it may count as the later one.

## Tests
`setpoint_undone_in_one_segment_is_confirmed`.

## What it costs
A resend behind any open write of its connection gets silence, even if that is for other registers or is itself a resend.
