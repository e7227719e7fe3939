# 354: a unit that only takes writes shut its line after a change of leader

## Found by
A model that had written none of the product, on real processes. The fix of [bug 19](019-late-reply-shifts-answers.md) had caused it.

## How it showed
A display on a serial line confirmed writes and ignored reads. After a planned stop, the line's other unit got no write in the 45 s that were watched.

## Cause
The display's confirmations were withheld until it had shown that it was in step. Each cost the line a silence, and then a probe that timed out.
In the line's model it took eleven such rounds to give up on a proof.

## Fix
A unit that has twice lost a probe and then confirmed a write gets no more probes. Three silences end its debt, as on a line with `answers_reads = false`.

## Test
`a_unit_that_only_takes_writes_is_soon_served_again_after_a_takeover`, in `device-io/tests/line/model/late_replies.rs`, fails without the fix and passes with it.
In the finder's script, every request is now answered from 15 s after the stop, which is when it begins to count.

## Cost
Such a unit still loses four answers after a takeover, and keeps its line waiting for seven timeouts. It has the weaker guard of a unit whose replies all look alike.

## Attempts
None failed. We didn't forget a unit that stays silent through the takeover, since a stalled one does that too.
