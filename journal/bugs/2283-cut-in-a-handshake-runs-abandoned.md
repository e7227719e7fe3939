# 2283: a cut in the handshake lets an abandoned first write run

## Found by
A model, as the second reader of [the assumptions](../a-write-proves-its-age.md#what-remains). 0.6.0 has it too.

## How it showed
A cut lost the handshake's last packet and the first write. The station gave up after 500 ms, as the default assumes, and kept its connection. The write ran after 840 ms.

## Cause
The cut passes for a round trip, which counts up to 300 ms and three times over. So the first write may be 1.3 s old. A distant or sleeping station's new write brings the node the same packets, but the node could refuse both, so this is a choice and no assumption.

## Fix
None yet. From a `station_timeout_ms` of 4,500 on, the allowance fits within the timeout.

## Test
The case `cut_in_handshake_runs_abandoned` is expected to fail.

## Attempts
The limit could end at the timeout, however long the round trip. A station that follows the manual would lose nothing by that. By a capture, a panel that sleeps for 307 ms would lose writes until its timeout is stated, since its first proof can come 550 ms after its SYN. We didn't try it.
