# Timely writes were logged as late

## Found by
A model that tested 49e09ef.

## How it showed
The leader lost its core for 25 ms as its `send` returned. Writes that had arrived in time got a late mark and too long a wait.

## Cause
After such a pause the line asked the kernel when it had last sent data. A retransmission during the pause moved that time on.

## Fix
If TCP has repeated a segment since the send began, the first copy left before the pause, and is dated by the start of the call.

## Test
`a_copy_that_tcp_sends_during_a_pause_does_not_date_the_request`, in `device-io/src/departure.rs`.

## Cost
One `getsockopt` before a send, unless the previous answer came within 4 ms. With older requests still unacknowledged, the kernel's time is used as before.

## Attempts
None failed.
