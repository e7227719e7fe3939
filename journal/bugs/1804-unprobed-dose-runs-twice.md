# 1804: a `run_once` command runs twice where no probe shows the cut

## Found by
A model that had written none of the product, on real nodes. 0.5.0 has it too.

## How it showed
A dose went into a cut of 0.45 s. Its station timed out after 500 ms and retried, and TCP delivered the first try at 630 ms. Both ran, and neither has `retry_of`.
It takes a connection that the node's probes don't cover: a first or brief one of a station without SACK, a dozing one, the 129th machine's, or any if the nodes lack `CAP_NET_RAW`.

## Cause
The node takes a write's time in the network for zero where it doesn't know it. The first try's answer is acknowledged promptly, and so earns a receipt.

## Fix
Fixed. Every TCP connection that may write is probed, and a receipt counts from the write's proved earliest sending. A write that nothing dates is dropped, or is logged as undated and earns no `run_once` receipt. [Its design](../a-write-proves-its-age.md) has the rule.
Over UDP, a request that got no answer no longer dates the next.

## Test
The case `kept_dose_runs_twice` ran each of four doses twice on 0.6.0, and runs each once now. `unproved_host_goes_unnamed` covers an undated dose. The simulator has `dose_that_a_loss_has_kept_runs_once`, and the session's tests have the datagrams.

## Attempts
A patch for 0.6.0 dated such a write by the request before it, as [bug 1801](1801-kept-datagram-earns-a-receipt.md) does for datagrams. It cured all six variants of the first script. A second model then tried it on healthy cells:

| stations | with the patch | without |
| --- | --- | --- |
| 32 patterns of repeats, without `CAP_NET_RAW` | 16 ran one command of five | One command was lost in all |
| 150 machines | The last 22 could give a command once a minute | All could repeat |
| A dose just after a stall of 350 ms | 5 of 18 were locked out for a minute | None |
| Two new connections of one machine, in turn | 23 of 40 pairs lost a command | None |

It also needed two wide excuses in the simulator's checker, so we left it out. A narrower form may yet work, since the last two rows come from connections that would be probed a moment later.

The double run also outlived the patch if a poll had timed out in the same stall, just before the dose. The two then arrive 20 ms apart, so the earlier request dates nothing. That defeats the fix of bug 1801 over UDP too, which has no test of its own.
