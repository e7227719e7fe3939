# 4391: one lost reply confirms a distant station's rejected write

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A station with a fixed id, 80 ms away, lost one confirmation. It gave up after 500 ms, and took the repeat for the answer to its next write, which was rejected.

## Cause
The reset of 4032 came at nine tenths of the timeout and a round trip after the request's arrival. But the station's timeout ends a round trip early, as the node sees it.

## Fix
The node asks after the reply two round trips sooner, or as it leaves if that is later. The reset then comes a round trip before nine tenths of the timeout. For a reply that left later, it comes a round trip and a tenth of the timeout after that, and Linux's timer waits a round trip and 200 ms.

## Tests
`one_lost_reply_confirms_a_rejected_write`.

## What it costs
A distant station without ids is probed after more of its replies, and one lost reply resets it more often.
