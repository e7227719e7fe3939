# 1303: a cut passed for the controller's timeout

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
The way to a controller was cut for 1.2 s after its TCP had taken a write. The write got `timed_out`, and the same frame ran again.

## Cause
The line called an answer lost only if a reply to its keepalive showed that. In a cut, nothing replies.

## Fix
A timeout counts only if the device's TCP answers a question that is put when the time is up. The write stays open for that answer, for 40 ms at most.
The first question must have been answered as promptly. A testing model had shown a stall of 0.8 s that left the device too little of its time.

## Test
`cut_on_the_way_to_the_controller_is_no_timeout` and `cut_in_the_last_eighth_of_a_timeout_is_none_either`, and `nor_is_a_stall_that_leaves_the_controller_too_little_time`. Both first scripts now show one run.

## Cost
A UDP controller, or a node without `CAP_NET_RAW`, has no such evidence. There, one unanswered write holds its equal frames back for the window. Elsewhere a write's timeout takes a round trip more.

## Attempts
The first fix asked in the last eighth of the timeout, so as not to lengthen it. A cut that began after that question still passed.

Another model then showed a double run after a stall of 70 ms before an answer that took 970, in four of four runs. With 90 and 950 ms it ran once, so the threshold for a lag is the likely cause. `nor_is_a_brief_stall` is expected to fail.

## In 0.7.0
A timeout earns its receipt only once that unit has answered a later request on the same unbroken connection. A late answer would have come first, so no threshold is left.

The test is `nor_is_a_stall_of_any_length_that_leaves_the_controller_too_little_time`. The older tests muted the controller, which is a true timeout, so they now have it answer.
