# 423: A repeat behind new requests could get a lost write's answer

## Found by
The simulator, in seeds 25803, 700209024 and 700264418. A model traced them.

## How it showed
A connection opened with a resend that got silence, and then carried new commands. It sent the frame of another lost write, and right behind that tried its first frame again.
The other frame was dropped, as the manual says, but its next try got the lost write's answer. In the seeds that was a true retry. From a client whose ids come round, it could be a new command, which would be confirmed and never run.

## Cause
When the leader drops a frame, its node asks whether that had followed only resends, and took every frame up to its newest resend for one. The later try had moved that mark past the new commands before the drop was known.

## Fix
The node remembers which frames the mark has skipped.

## Test
The simulator's `repeat_behind_new_requests_gets_no_old_answer_though_a_resend_follows_it` fails without the fix and passes with it. The three seeds passed with it. It was not shown on real processes.

## Cost
A true retry in that place now gets silence, as any other behind a new request does.

## Attempts
The first one worked. The first script didn't show the bug, because its opening resend was answered and so was never tried again.
The second failed with the fix too, since its last frame came right behind the resend, where the rest of a pipeline is expected.
