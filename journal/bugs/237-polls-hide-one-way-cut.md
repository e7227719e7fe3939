# 237: a one-way cut of a node's own cable goes unnoticed while screens poll

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A node could send nothing for a second, and heard twenty screens all the while. A command that a station had given up on then undid a newer one.

## Cause
Any byte from a station counted as contact, though it doesn't show that the node is heard.

## Fix
That of [bug 90](090-abandoned-commands-after-short-cuts.md), which counts only what shows that the station hears the node.

## Test
The first script was seen to fail before that fix and to pass after it. In the project, the test of [bug 241](241-slow-stack-hides-one-way-cut.md) covers a cut in that direction.

## Cost
That of bug 90. A node without `CAP_NET_ADMIN` and `CAP_NET_RAW` can't probe, and is still open to this.

## Attempts
A case of its own passed on the old program too, at five lengths of the cut, and so was not kept.
