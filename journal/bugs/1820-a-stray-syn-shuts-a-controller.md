# 1820: one SYN that gets through a bad cable shuts an lwIP controller

## Found by
A model that had written none of the product, on real nodes and a real lwIP stack.

## How it showed
A cell had a source address, and its controller's cable lost everything for 13 s but one SYN. The controller was served 10 to 36 s after the repair, against 2 s at most without that SYN. Random faults gave up to 70 s.

## Cause
lwIP keeps the half-open connection, and ignores other SYNs from that port. The fix of bug 1385 resets only a node's first and latest attempts. lwIP repeats its answer after 3, 9, 21 and 45 s, and the node resets such a repeat only while an attempt of its own is open.

## Fix
None has been tried. The holder of a source address could reset every such repeat.

## Test
The case `stray_syn_shuts_a_controller` is expected to show it.
