# 469: a write no longer passes its station's poll, though it would be in time

## Found by
A model that was asked to break the latest fixes, on real nodes. The fix of bug 458 had caused it.

## How it showed
With a deadline of 500 ms, a fixed-id station's write waited behind its own queued poll until its cutoff, and was dropped. It had passed that poll after 270 ms before.
Under a deadline of 1 s, a write behind a scan of twelve polls was dropped too.

## Cause
That fix allowed 50 ms for the commit and the answer's way back, and so took this wait for futile. It also overlooked that each answered poll of a scan excuses a part of the wait.

## Fix
It allows 15 ms, which is little more than the leader's own margin, and applies only behind a lone poll.

## Test
The simulator's `write_passes_its_station_s_slow_poll_while_that_leaves_time_for_its_answer` fails without the fix and passes with it. So do `a_write_without_an_id_waits_out_a_lone_poll_but_passes_a_scan` and the finder's scripts.

## Cost
Under that deadline, such a write is dropped if its commit takes over 20 ms. A write behind several polls is again dropped if the first alone takes over 300 ms and outlasts the write's wait.
Another model showed that on real nodes, and the case `write_behind_two_polls_is_dropped` is expected to fail. We kept the fix, since a scan is commoner than one very slow poll among several.

## Attempts
The smaller margin alone did not help behind a scan. A scripted scan in the simulator still had its write dropped with the whole fix, which was not traced. On real nodes it runs, through the leader and through a follower.
