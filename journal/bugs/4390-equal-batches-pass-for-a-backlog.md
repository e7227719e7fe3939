# 4390: a healthy station's equal batches pass for a backlog

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A station sent five long writes in one segment of 1,295 bytes, waited for the answers, and sent the next five. After 400 ms its writes were dropped as `late`, on 4 of 4 connections. The fix of 4015 had brought this, and no release had it.

## Cause
To allow for a narrow path, the size of a full segment was the kernel's `tcpi_rcv_mss`, within a quarter of the agreed size. Equal batches in that quarter set it to their own size, so all were full.

## Fix
That size counts only if one of the last three reads has ended inside a frame. A path cuts a backlog anywhere, and a program's batch ends with a frame.

These were rejected by reasoning. The agreed size alone lets every backlog on a narrow path run. Taking a read that ends with a frame for a short segment does so for single writes over IPv6, since 12 divides 1,428. An acknowledged reply to all that has come shows nothing while the congestion window holds more back.

## Tests
`equal_batches_pass_for_a_backlog`, and the unit test of this number. `backlog_on_a_narrow_path_runs_abandoned` guards what the allowance was for.

## What it costs
Where the station's segments have another size than the node's, a backlog is missed if the reads end with frames. That is so over TLS, and if the frames' length divides the segment's. A pipeline whose every batch is a whole number of segments of the agreed size still passes for a backlog.
