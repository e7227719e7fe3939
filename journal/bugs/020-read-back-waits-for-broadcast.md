# A read-back waited a second for the answer to a broadcast

## Found by
A model that tested 49e09ef.

## How it showed
A station broadcast a setpoint and read it back. The poll timed out, and an RTU station then stayed one answer behind.

## Cause
A connection's polls wait for its earlier writes. A write that ended in silence was never reported as over, and a broadcast always ends so.

## Fix
A write to unit 0 is over once it has been forwarded. Until the device has answered a later request, polls stay on the connection that carried the broadcast, so that none passes it.

## Test
`a_read_back_does_not_wait_for_a_broadcast_s_answer` in `qgate/tests/node/dialects.rs`, and `no_poll_passes_a_broadcast_on_another_connection` in `device-io/tests/line/model/ignored.rs`.

## Cost
None.

## Attempts
None failed.
