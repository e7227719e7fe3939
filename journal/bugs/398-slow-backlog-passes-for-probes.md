# 398: a slow unit's backlog passed for the answers to a new leader's probes

## Found by
A model that had written none of the product, on real processes. It is a gap in the fourth fix of [bug 19](019-late-reply-shifts-answers.md).

## How it showed
A unit that took 300 ms a request stalled for 7 s across a planned stop. A poll then got register 0, and all later answers stayed one behind.

## Cause
The pause after the unit's first reply was at most a quarter of `timeout_ms`. The second probe left before the second owed reply had come, and took that for its answer.

## Fix
A pause also follows the second reply. It lasts one and a half times as long as the time between the two, up to `timeout_ms`, and each stray reply begins it again.
If both replies were from a backlog, that time is the unit's pace, and so the rest comes out before any poll leaves.

## Test
`a_slow_unit_s_backlog_does_not_pass_for_the_answers_to_a_new_leader_s_probes`, in `device-io/tests/line/model/slow_units.rs`, fails without the fix and passes with it.
Its units take from a tenth to nine tenths of a timeout. The finder's script passes.

## Cost
Each unit that is first polled after a takeover's end keeps its line waiting for about 80 ms more. A slow one does so for up to `timeout_ms`.

## Attempts
None failed. We didn't just lift the first pause's limit, since a new leader may know nothing of the unit's pace, and the first reply can come at any time.
