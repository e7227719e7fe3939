# A feed with a backlog never caught up with a slow receiver

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A receiver read 200 lines a second. The feed sent its first batch over and over, and no later write arrived.

## Cause
A batch had a fixed 4 MiB, and a fixed 30 s.

## Fix
`feed/pace.rs` starts at 64 KiB, doubles while full batches go quickly, and quarters after a failure. That also serves a web server with a low limit.

## Test
`batches_shrink_until_a_receiver_can_take_them` in `tests/audit/receivers.rs`, and the test in `feed/pace.rs`.

## Cost
After a failed delivery, the next hundred batches are small.

## Attempts
Waiting as long as the receiver reads isn't enough, since the feed can't see it empty its own kernel's buffer.
