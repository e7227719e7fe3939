# 4378: a reset on the way passed for an orderly close

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
A server had sent one setpoint on its connection. Two seconds later a reset on the way took its correction, and the lot started on the first value.

## Cause
Any reset after a connection's only request counted as its station's close, however late it came.

## Fix
It counts only within 300 ms of that request or its reply.

## Test
`python3 -m tools.faults 4378`.

## What it costs
A station that ends each connection with a reset must do so promptly, and a node that pauses just then refuses that lot. A reset on the way within those 300 ms still passes. The simulator's excuse is as wide as it was.
