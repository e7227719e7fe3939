# 403: A leader's cut counts as the device's time

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
A model that had written none of the product, as it tried the rule for late answers on real nodes.

## How it showed
The leader's cable was cut for 0.31 s under the write of a fixed-id station on a follower. The confirmation came after the station's timeout, and shifted all later answers by one, in 6 of 6 tries. Release 0.3.0 does the same.

## Cause
The work clock stood still in a pause, but not in a cut. The device had acknowledged the write, so its line looked sound.

## Fix
A node notes when it has heard no peer for 200 ms, whether or not it has taken them for lost. A request that was with its controller then is excused only until the silence began, if its answer comes when a repeat would have.
[Bug 407](407-blip-discards-slow-answer.md) set those bounds.

## Test
The simulator's `leader_s_cut_that_holds_an_answer_up_has_it_kept_back` fails without the fix and passes with it. So does the finder's script. `cut_counts_though_a_long_deadline_hides_it_from_the_peers` failed until the rule covered polls and long deadlines.
For what is left, the case `controller_cut_shifts_answers` is expected to fail.

## Cost
Such a station can lose a slow answer if the leader hears neither peer for 200 ms under it, even if the controller's path was sound.
A cut still counts as the device's time if it hits only the controller's path, or if the device's TCP takes much longer than Linux to repeat itself.

## Attempts
Leaving out only the cut itself would excuse the wait for the device's TCP to try again, which can be as long.

A cut of the controller's own cable leaves no trace on a node. The request has been acknowledged, and the repeated answer looks like a slow one. A direct connection is delayed just as much.
Keeping back every slow answer would shut out slow devices. A node could see such a cut only by probing each controller throughout each request, which was not built, since it would load small devices all the time.

## In 0.7.0
No reply without an id leaves later than four fifths of `station_timeout_ms`, whoever took the time, so the cause of a delay no longer matters. The exception is a connection's first request, if its id isn't 0 and no timeout is stated. [The design](../receipts-and-spent-ids.md) has the costs.

The tests are the case and `answer_is_kept_back_from_four_fifths_of_the_timeout_whoever_took_the_time`.
