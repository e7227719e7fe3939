# 1141: under a slewed clock, the fault lab made a node refuse to start

## Found by
`no_kind_of_fault_breaks_a_promise`, in one run of the whole suite.

## How it showed
It looked like the worst kind of fault: "a controller received a write that is not in the log". But one node had failed to start, so the checker
lacked its log. The node said that an expired test packet had got past the fence.

## Cause
The lab slews one process's clocks by a preloaded library, which also converts each fence mark back to the kernel's time. It knew marks only
in `setsockopt`. The fence's own check had just begun to send its mark with the packet, so on a node whose clock was ahead that mark
lay in the future. On a real machine the node and the filter read one clock.

Our first two attempts to repeat it passed, since no node was restarted with its clock ahead.
`qgate plant faults --kinds clock-slew,kill --aims two --each 5 --calm-ms 100` then failed for three seeds of three.

## Fix
The library converts marks in `sendmsg` too. The same three seeds pass, and no test or checker changed.
