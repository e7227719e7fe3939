# 1303: a cut passed for the controller's timeout

## Found by
Several models that tested 0.5.0 on real processes.

## How it showed
The way to a controller was cut for 1.2 s after its TCP had taken a write. The write got `timed_out`, and the same frame ran again.

## Cause
The line called an answer lost only if a reply to its keepalive showed that. In a cut, nothing replies.

## Fix
A timeout counts only if the device's TCP has answered a question in its last eighth. A cut that begins after that question, and takes an answer from that eighth, still passes.

## Test
`cut_on_the_way_to_the_controller_is_no_timeout`. `cut_in_the_last_eighth_of_a_timeout_is_none_either` is an expected failure. Both first scripts now show one run.

## Cost
A UDP controller, or a node without `CAP_NET_RAW`, has no such evidence. There, one unanswered write holds its equal frames back for the window.

## Attempts
None failed.
