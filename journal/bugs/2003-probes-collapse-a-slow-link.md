# 2003: a dozen idle connections fill a slow link with probes

## Found by
A model, as it checked a figure that it had only worked out for [the journal](../a-write-proves-its-age.md). No release had it.

## How it showed
Over a link of 19,200 bit/s, 12 idle connections drew probes for 158% of it, and lost every write. Eight lost five writes of eight. 0.6.0 lost one in all, with 8, 16 and 32.

## Cause
Each connection paced its probes alone. Once they queued, late answers drew retries, which lengthened the queue.

## Fix
A host's round trip shows that its link carries one probe in that time. So it gets no more, beside those of one connection, and its other connections go by the host's proof. 8, 12 and 16 connections now take 31, 38 and 46% of that link, and lose nothing.

With 32, the kernel's keepalives alone take two thirds of the link. Writes are then still lost, which is [bug 2282](2282-probes-overfill-a-nearly-full-link.md).

## Test
The case `many_probes_fill_slow_link`, and `a_slow_link_carries_a_probe_in_each_round_trip_beside_its_witness`.

## Cost
At a round trip of 80 ms, a host's fifth connection is undated, even if its link is fast. Those that have written come first, and `status` says so.

## Attempts
We rejected retries that back off, by reasoning. A connection can't tell a queue from a cut, so each cut would have cost writes for as long again.
