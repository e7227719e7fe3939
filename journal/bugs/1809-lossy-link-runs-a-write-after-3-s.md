# 1809: on a lossy link an abandoned write runs more than 3 s late

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
Linux stations waited 3.2 s for a write and then closed. With 30% of packets lost, 8 of 21 such writes ran after 3.3 to 8.2 s. At 25% it was 7 of 17, at 20% one ran after 13.7 s, and at 5% none ran. With 25% lost, a resend of the same frame also ran twice, 4 times in 35. In a staged run, a write ran 12 s after its retry had got exception 10.

## Cause
By reading: after three lapses a machine is taken to doze or to ignore probes, and every doubt about its writes is discarded. That includes the doubt from answers which show the same bytes missing for seconds. Those answers also prevent the reset after 2.5 s of silence.

## Fix
Fixed. No history of a machine discards a doubt any more. A write runs only while its own connection has a proof. [Its design](../a-write-proves-its-age.md) has the rule.

## Test
The case `flapping_link_runs_abandoned` showed the late run on 0.6.0, and passes now. The second run and the one after exception 10 began with that late run, and have no test of their own.
