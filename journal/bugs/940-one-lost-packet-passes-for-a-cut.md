# 940: one lost packet from a station can pass for a cut

## Found by
`a_node_with_a_bad_cable_gives_its_cell_away_and_no_station_notices`, which loses 1 packet in 101. Run ten at a time on a busy machine, 5 of 40 runs failed.

## How it showed
In four of them the node logged "dropped a write that a cut may have held up", though nothing was cut.

## Cause
A node drops a write that may have been missing for 300 ms. It looks every 75 ms, so that can be one that has been missing for 225.
Linux repeats a lost segment after 200 ms plus the round trip, which includes the wait for the answer, so a single repeat can fall into that span.
We read that in the code, and confirmed it only by its cure: with the stations' least wait set to 30 ms, none of 70 runs logged that line.

## Fix
None. More probes would narrow the span, and would load slow links (bug 700). The test's stations now repeat sooner, and still lose packets.

The fifth run, and 1 of those 70, had a station fail a step without that line. That isn't traced.

## Test
The simulator's `write_that_tcp_repeats_in_under_300_ms_runs` has TCP repeat a write after 270 ms, and is marked as expected to fail.
