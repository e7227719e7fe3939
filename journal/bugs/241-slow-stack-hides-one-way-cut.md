# 241: abandoned commands run after a one-way cut of over 3 s

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A machine whose TCP repeats after 300 ms heard nothing for 3.2 s. Its stations began to write just under a second into the cut, and over half of their abandoned commands ran.

## Cause
New bytes counted as a sign of life until a probe had been missed, so the reset was due only 3.6 s into the cut.

## Fix
That of [bug 90](090-abandoned-commands-after-short-cuts.md), which counts only what shows that the station hears the node.

## Test
`slow_stack_hides_one_way_cut` in `tools/faults/cases` was seen to fail before the fix and to pass after it.

## Cost
That of bug 90. A node without `CAP_NET_ADMIN` and `CAP_NET_RAW` can't probe, and is still open to this.

## Attempts
None failed.
