# 355: a new leader ignored `gap_ms`

## Found by
A model that had written none of the product, on real processes.

## How it showed
At a planned stop, the new leader's first write came 2 to 22 ms after the old one's last answer. A device with `gap_ms = 100` discarded it.

## Cause
A line counted the pause only from the answers that it had had itself.

## Fix
It also counts one from the moment at which it takes the device over.

## Test
`a_new_leader_keeps_the_pause_after_its_predecessor_s_last_answer`, in `device-io/tests/line/model/quirks.rs`, fails without the fix and passes with it. The finder's script passes.

## Cost
A change of leader costs such a device one `gap_ms`.

## Attempts
None failed. The answer to an old leader's poll that is still in flight comes after that moment, and shortens the pause by the time that it takes.
Another model showed that a planned stop can lose a write that way, in a device that takes 80 ms for a poll. That is open, as it is in 0.3.0.
`so_it_does_if_that_answer_comes_after_the_takeover` shows it, and is marked as expected to fail.

A new leader can't know when that answer came, short of waiting a whole `timeout_ms`. That would cost every change of leader the second of writes that one in eight now loses.
A read before the first write would only move the loss to the read, whose timeout drops the write all the same. Having the old leader wait for its answer would cure a planned stop, and not a crash. We built none of these.
