# 1868: a node that misses a bypass's repair casts doubt on later values

## Found by
A model that tested the fix of bug 1361, on real nodes.

## How it showed
One node's isolated link was down while a bypass was mended. When it returned, that node noted its own end, and values that had been written since the repair became uncertain. By the code, its hourly reminder also opens the lapse again while the link stays down.

## Cause
Since that fix, a node keeps a bypass open until the controller answers it on the isolated side. Every `guarded` note ends the certainty of earlier values.

## Fix
A node [reads the chain's notes before it adds any](../bypasses.md), and drops its own bypass if the chain has ended it since its last sighting.

## Test
`late_node_doubts_values_after_a_bypass`, on real nodes, for a lost link on either side, a pause and a kill. It replaces an expected failure whose two lapses a reader can't tell from a second bypass.

## A later failure
At a load of over 100 on 32 cores, a model saw the case fail once after a pause. That run kept no log, and 120 more pauses didn't repeat it, so its cause is not known.
Reading found one hole that fits. A node counts as caught up once it has read as far as the log went at its last look, and that look could be from before the pause. It now goes only by a look of the last two seconds. No test fails without that change.
