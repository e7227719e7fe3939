# 1600: `run_once` missed a kept datagram and a broadcast

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A UDP station's dose ran twice when a queue delivered it 50 ms before its retry, and when it had waited 1.5 s for ARP while its retry ran through another node. A broadcast ran three times for a station that awaited its answer.

## Cause
Any prompt next datagram proved that the answer had come, even the retry itself. A settled write held back no frame that came after it was logged. A broadcast had its receipt as soon as it left.

## Fix
An equal datagram proves nothing. A datagram may be 3 s old, so a run in that time through another session holds it back. Outside `run_once` that takes the same port and an id. A broadcast earns no receipt at a `run_once` address.

## Test
The finder's three scripts, `and_not_if_that_may_be_its_retry` and `a_datagram_may_have_been_kept_for_three_seconds_while_its_retry_ran`.

## Cost
A UDP station must poll between two equal `run_once` commands, and such a broadcast runs once a minute.

## Attempts
The first fix lived in the judge, which forgot settled writes after a failover and beside 750 writes a second. [The log has them](../kept-writes.md).
