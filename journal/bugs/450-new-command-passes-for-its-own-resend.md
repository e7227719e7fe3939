# 450: A new command passed for a resend of itself

## Found by
The simulator, in seed 810389157. A model traced it.

## How it showed
A node without a leader dropped a new command that it couldn't screen. The next frame on that connection repeated a lost write and got its answer, where the manual says silence.
It was a true retry, but from a client whose ids come round it could have been a new command.

## Cause
Once the node has a leader, it looks whether each frame that it couldn't screen repeats a lost write. The peers had lost that node meanwhile, and listed the very record of that frame.

## Fix
This process's records from that frame's time on don't count.

## Test
The unit test `a_frame_that_could_not_be_screened_is_no_resend_of_its_own_record` fails without the fix and passes with it, and so did the seed. It was not shown on real processes.

## Cost
16 bytes for each frame that is remembered. If the wall clock is set back between a write and such a try of it on the same process, the resends behind that try count as following a new request.

## Attempts
The first one worked.
