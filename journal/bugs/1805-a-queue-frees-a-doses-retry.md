# 1805: a `run_once` command runs twice as a transfer on its station's link ends

## Found by
A model that had written none of the product, on real nodes. 0.5.0 has it too.

## How it showed
A transfer slowly filled the queue of a Linux station's link, to between 260 and 900 ms, and then ended. A dose that had lain in that queue came after its station's timeout. It and its retry both ran, with no packet lost.

## Cause
No round of probes was silent, so the node took the write for fresh. The queue had drained when the answer left, so its acknowledgement was prompt and earned a receipt.

## Fix
Partly fixed. The station reports each probe, and the reports of that time lie behind the write in the same queue. The node counts how many it lacked as the write came and has had since, and takes that many rounds off the time for the receipt.

**Still open, with no test:** a station without DSACK reports nothing, and on a machine with over eight connections the dosing one may not be probed. A second model showed both on real nodes. Outside `run_once`, a resend of the same frame also still runs.

## Test
`a_write_that_runs_once_earns_no_receipt_if_it_lay_in_a_queue_ahead_of_many_reports`. The first script showed the fault before the fix, and passes with it.

## Cost
Such a command can't be given again for a minute. Healthy stations lost nothing in 32 patterns of repeats, in 40 pairs of programs and in 18 stalls.

## Attempts
It was built on top of the patch for [bug 1804](1804-unprobed-dose-runs-twice.md), and tried by the second model in that form. Those scripts were then run again on this fix alone.
