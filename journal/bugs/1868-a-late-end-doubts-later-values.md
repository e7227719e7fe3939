# 1868: a node that misses a bypass's repair casts doubt on later values

## Found by
A model that tested the fix of bug 1361, on real nodes.

## How it showed
One node's isolated link was down while a bypass was mended. When it returned, that node noted its own end, and values that had been written since the repair became uncertain. By the code, its hourly reminder also opens the lapse again while the link stays down.

## Cause
Since that fix, a node keeps a bypass open until the controller answers it on the isolated side. Every `guarded` note ends the certainty of earlier values.

## Fix
None. The error is only doubt, and the old rule called bypassed time guarded. The next write ends it.

## Test
`a_nodes_late_end_of_a_mended_bypass_doubts_no_later_value` is expected to fail.
