# 367: A third try runs on the node that was lost with the second's answer

## Found by
The seeded simulator, in seed 3303 with `--no-ids`. A model traced it.

## How it showed
A resend was logged, and its node was lost before it passed the answer on. That node came back and led, and the station's next try ran or got exception 10.

## Cause
The peers knew that the resend was unreported, but told nobody of a write that had a `resend` record.

## Fix
Such a write stays on the list that nodes tell each other and keep on disk, with the index of that record. Further tries get silence.

## Test
`third_try_does_not_run_on_the_node_that_was_lost_with_the_second_ones_answer` was seen to fail before the fix.

## Cost
If that node was only paused and did pass the answer on, the frame's repeats still get silence until the minute is over.

## Attempts
The first script had the third try come through a follower, and passed, because the leader still knew.
