# 1805: a `run_once` command runs twice as a transfer on its station's link ends

## Found by
A model that had written none of the product, on real nodes. 0.5.0 has it too.

## How it showed
A transfer slowly filled the queue of a Linux station's link, to between 260 and 900 ms, and then ended. A dose that had lain in that queue came after its station's timeout. It and its retry both ran, with no packet lost.

## Cause
No round of probes was silent, so the node took the write for fresh. The queue had drained when the answer left, so its acknowledgement was prompt and earned a receipt.

## Fix
Fixed. Each connection's answers are counted against its probes, so a queue makes its proof as old as the queue is long. A write that has lain there for four fifths of its station's timeout is dropped, and a younger one's receipt counts from its proved sending. [Its design](../a-write-proves-its-age.md) has the rule.
The first fix counted DSACK reports, and missed stations without them and machines with over eight connections.

## Test
The case `queued_dose_runs_twice` ran each of four doses twice on 0.6.0, and runs each once now. `a_queue_is_never_proved_shorter_than_it_is` tests the count.

## Cost
None beyond that of the design.

## Attempts
It was built on top of the patch for [bug 1804](1804-unprobed-dose-runs-twice.md), and tried by the second model in that form. Those scripts were then run again on this fix alone.
