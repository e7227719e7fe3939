# 3127: a write that its station has held back runs just after its deadline

It is open, and needs `on_failover = "keep"`.

## Found by
The simulator's `--keep` seed 3141207 at commit f2809476, as one of up to 4,000.

## How it showed
No node had failed, but the holder was overloaded. A station's window stayed full for 47 ms, until a probe acknowledged a part of it. A write that had waited there ran 50.8 ms after it could have left.

## Cause
It isn't traced. The probe's acknowledgement was lowered to the notes, and we suspect that the wait before it was never counted.

## Test
None yet, since any change to the logic moves the seed.
