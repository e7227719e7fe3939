# 363: a takeover threw away the answer to a unit's first write

## Found by
A model that had written none of the product, on real processes. The fix of [bug 19](019-late-reply-shifts-answers.md) had caused it.

## How it showed
Six stations wrote to six units of a serial line, and the leader was stopped by plan. Seven prompt confirmations were withheld in six stops, and four retries ran a second time.

## Cause
A unit's first reply in a takeover goes to nobody, so the line means to probe first. It probed the unit of the newest request, and the write that leaves next is the oldest.

## Fix
It probes the units of the next write and the next poll too. A write that moves up at the last moment, past others that have expired, is dropped unsent if its unit is still to be probed.

## Test
`no_write_loses_its_answer_to_a_takeover_for_being_its_unit_s_first`, in `device-io/tests/line/model/late_replies.rs`, fails without the fix and passes with it. The finder's script passes.

## Cost
Such a write is now dropped unless its deadline outlasts a `timeout_ms`.

## Attempts
None failed.
