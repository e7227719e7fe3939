# A follower's pause dropped committed writes

## Found by
A model that tested 49e09ef on real processes.

## How it showed
A controller had `gap_ms = 10`, and a station sent four writes at a time. When a follower was paused, the last of the four was dropped as `no_quorum`.

## Cause
A write took a lease from both followers if few writes were ahead of it and the controller answered quickly. A device that needs pauses answers quickly, but its queue is slow, so the lease ran out first.

## Fix
The queue measures how long a ready write waits for the one before it. A write takes no lease if those ahead of it will take over an eighth of the deadline.

## Test
`a_write_that_will_wait_out_a_device_s_pauses_takes_no_lease`.

## Cost
After a leader's loss, the hold for such a write lasts until it expires, which is 10 ms longer.

## Attempts
None failed. A new leader has no measurement until its first two writes have queued.
