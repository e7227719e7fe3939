# 4015: an abandoned command runs up to 1.7 s late

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## How it showed
| the write waited | ran after | now |
| --- | --- | --- |
| in a cut that began in a TLS handshake | 0.85 to 1.7 s, 5 of 11 | none of 11 ran |
| behind a poll, by Nagle's rule, on an uplink with a queue of 300 ms | 0.52 to 0.58 s, 3 of 5 | none of 5 ran |
| behind the node's closed window | up to 1.6 s, about 210 of 4,500 | the oldest that ran took 0.05 s |
| in a send buffer that outran 256 kbit/s | up to 1.07 s, about 1,590 of 1,800 | the oldest that ran took 0.25 s |

## Cause
The kernel's `tcpi_last_data_sent` dated a TLS connection, and each repeat of the node's flight renewed that.
In the other three, the proof showed only when a byte first left the station. Probes were answered promptly while the write lay unsent.

## Fix
A handshake whose flight was repeated is dated only by its accept and by its probes. A proof is renewed only by [evidence that the station's send buffer was empty](../a-byte-is-as-old-as-it-may-be.md).

## Tests
`cut_in_tls_handshake_runs_old_writes`, `write_behind_nagle_runs_abandoned`, `closed_window_runs_abandoned` and `send_buffer_runs_abandoned`, and the tests of this number in `backlog/age/tests.rs`. `healthy_pipeline_loses_no_write` guards the cost.

## What it costs
A busy connection can take a second round of probes for each proof, and the first probe after any traffic has an acknowledgement ahead of it. A station that keeps its link full for 400 ms loses all its writes until its buffer has drained.
