# 4395: a station's small receive buffer hides its backlog

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A Linux station with a receive buffer of 4 kB outran its link. All 800 writes ran, and 717 had been given up.

## Cause
The size of a full segment was capped by the node's own, which Linux keeps to half the station's window. So segments of 1,448 bytes were no multiple of 768, and each passed for a short one.

## Fix
While reads cut frames, as in [4390](4390-equal-batches-pass-for-a-backlog.md), the size that was seen has no such cap.

## Tests
`small_receive_buffer_hides_a_backlog`.

## What it costs
Nothing more than 4390 does.
