# 403: A leader's cut counts as the device's time

## Found by
A model that had written none of the product, as it tried the rule for late answers on real nodes.

## How it showed
The leader's cable was cut for 0.31 s under the write of a fixed-id station on a follower. The confirmation came after the station's timeout, and shifted all later answers by one, in 6 of 6 tries. Release 0.3.0 does the same.

## Cause
The work clock stood still in a pause, but not in a cut. The device had acknowledged the write, so its line looked sound.

## Fix
A node notes when it has heard no peer for 100 ms. A write that was with its controller in that time is excused only until the silence began.

## Test
The simulator's `leader_s_cut_that_holds_an_answer_up_has_it_kept_back` fails without the fix and passes with it. So does the finder's script.

## Cost
Such a station loses a slow write's answer if the leader hears neither peer for 100 ms under it, even if the controller's path was sound.
A cut still counts as the device's time if it hits only the controller's path, or is too short for the peers to be taken for lost, as under a long deadline.

## Attempts
Leaving out only the cut itself would excuse the wait for the device's TCP to try again, which can be as long.
