# 1319: a TLS station that signed slowly lost the first write of each connection

## Found by
A model that had written none of the product, on real processes.

## How it showed
With 0.5 s for a signature under TLS 1.3, seven of eight writes were dropped as `late`.

## Cause
Nothing probed a connection during its handshake, so it counted as unseen for over 300 ms.

## Fix
The thread for handshakes probes a waiting station every 75 ms, and passes on until when it answered without a lapse. A station whose TCP also stops while it signs still loses that write, since it looks just like a cut.

## Test
`slow_tls_handshake_drops_first_write` shows the fault on 0.5.0, and passes.

## Cost
13 small segments a second for each handshake that takes over 75 ms.

## Attempts
Taking every connection for clear at the end of its handshake is simpler. We rejected it, since a write that a cut held up with the station's last flight would then run.

The first version counted any answer. A second model lost only the segment with the last flight and a write, and that write ran 1.7 s late. An answer now counts only if it shows no missing bytes (`tls_handshake_runs_abandoned_write`).
