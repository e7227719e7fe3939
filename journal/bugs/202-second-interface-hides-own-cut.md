# 202: a host on a node's second interface hides a cut of its own cable

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A node's cable to the stations was pulled for a second, while a panel on its other network stayed in reach. A command that a station had given up on then undid a newer one.

## Cause
The node concluded that its cable was cut only if it heard nobody at all, on any interface.

## Fix
That of [bug 90](090-abandoned-commands-after-short-cuts.md). Each station's machine is watched by itself, so no other host can vouch for it.

## Test
`second_interface_hides_cut` in `tools/faults/cases` was seen to fail before the fix and to pass after it.

## Cost
That of bug 90. A node without `CAP_NET_ADMIN` and `CAP_NET_RAW` can't probe, and is still open to this.

## Attempts
I considered one watch for each interface, and the link's carrier. Neither sees a cut beyond the first switch.
