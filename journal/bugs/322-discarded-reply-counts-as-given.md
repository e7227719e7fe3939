# 322: A reply that the node keeps back counts as given

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A node was paused under a write of a station with one id. The station's second try was dropped, the first answer was then kept back as given up, and
the third try ran the command again. That was so in 3 of 3 runs. In 0.3.0 the second try ran, which is bug 91.

## Cause
The connection discards the reply, by the fixes of bugs 248 and 305, but doesn't tell the engine. So the write is reported as answered, and its repeat
passes for a new command.

## Fix
The connection tells the engine of each answer that it doesn't send, before the replies are reported. If a fault has touched the write, the node says that its answer is owed.

Being owed used to count only for a write that some peer had listed, which none does when all three nodes stall together. So a node now lists each write that it has left without an answer during a fault, and tells its peers.

## Test
The case `retry_follows_kept_answer`, and `retry_is_not_run_after_a_stall_of_all_nodes_had_its_answer_kept_back` in the simulator. Both were seen to fail before the fix. The finder's script was not run again.

## Cost
After such a write, a station that reuses its ids gets silence for the same command for 10 s. A change of leader by plan counts as a fault here.

## Attempts
Listing only the writes whose answers had come missed a node that wakes past the write's timeout. It gives up before it has heard of the commit, and now lists the write when it does.
On a healthy cell nothing is listed. There the device was slower than the station's timeout, and the retry would run without a gate too.
