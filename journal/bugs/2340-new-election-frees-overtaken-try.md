# 2340: a leader that was elected again ran an overtaken try

## Found by
A model that had written none of the code, in [a campaign of random faults](../check-of-the-new-rules.md) on real nodes, with seed 70702.

## How it showed
Two `run_once` commands each ran twice. Their station had left its connection and retried on a new one, and the retries were logged before the first tries. Those waited in the controller's queue for the retries' receipts. The leader then lost its term on starved cores and won the next, the receipts came, and the first tries ran.

## Cause
A receipt frees no frame that came before its write was logged, but only the leader's memory has that time. Each election rebuilds that memory from the log, and the node's waiting writes outlived it.

## Fix
A node that is elected first drops the writes that still await a verdict from its earlier term. A deliberate repeat that waits for a receipt at that moment is lost, and logged as `duplicate`.

## Test
`overtaken_try_does_not_run_once_its_leader_has_been_elected_again` in the simulator. Without the fix it fails after a cut of 100 ms.

## Attempts
Carrying the old times over would need the settled writes too, which the chain's summary may have forgotten. Of six sets of faults that I tried in the simulator, only a cut of all three links showed the bug, and at only one of 13 lengths.
