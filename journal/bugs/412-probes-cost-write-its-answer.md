# 412: a unit's first poll after a takeover costs another station's write its answer

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
Long after a planned stop, the first poll of each RTU unit shut the line for about six of its answers' times. Another station's write waited, ran, and got no answer. The fix of bug 398 widened this.

## Cause
The probes and pauses count as the gate's delay, and the write was sent although its answer was sure to be kept back. Any other wait of the gate's did the same under a deadline of over 300 ms.

## Fix
A proposal says how long the gate may hold its write up. The leader drops a write that has used up all but 10 ms of that when its turn comes, so a retry is a first run.

## Test
The simulator's `write_whose_answer_is_sure_to_be_kept_back_is_not_sent` fails without the fix and passes with it. The finder's script passes. With retries, each of its writes ran once and was confirmed.
`write_that_waited_long_for_its_commit_is_not_confirmed` asserted that such a write runs, and now asserts that it doesn't. A second model read that, and found it as strict.

## Cost
For a station without ids, a long deadline no longer lets a write outlast 300 ms of the gate's own delay. A proposal has one more field, in protocol 4.
The poll that sets off the probes is still lost if its station has no ids and its unit takes 50 ms or more. A write to unit 0 is sent as before, since it may be a broadcast.

## Attempts
We didn't count the probes and pauses as the device's time. No station's timeout allows for them, so the answer could have confirmed its next write.
