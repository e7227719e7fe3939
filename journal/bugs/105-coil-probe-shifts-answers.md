# With a probe of coils, a late reply passed for its answer

## Found by
A model that tested 49e09ef.

## How it showed
With `probe = "coil 0"`, one late reply to a poll of eight coils shifted all later answers.

## Cause
The probe was made to differ by its count, and one to eight coils all take one byte.

## Fix
The rule of [Replies without ids](../replies-without-ids.md) compares the replies themselves, so such a probe only leads to a silence. To spare that, its size is now chosen in bytes.

## Test
`a_late_reply_of_eight_coils_does_not_pass_for_a_probe_of_one`, in `device-io/tests/line/model/late_replies.rs`.

## Cost
None beyond that rule's.

## Attempts
None failed.
