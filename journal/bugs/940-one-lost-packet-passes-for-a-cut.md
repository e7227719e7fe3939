# 940: one lost packet from a station can pass for a cut

## Found by
`a_node_with_a_bad_cable_gives_its_cell_away_and_no_station_notices`, which loses 1 packet in 101. Run ten at a time on a busy machine, 5 of 40 runs failed.

## How it showed
In four of them the node logged "dropped a write that a cut may have held up", though nothing was cut. The fifth was probably [bug 1231](1231-slow-answer-costs-the-lost-one.md).

## Cause
A node drops a write that may have been missing for 300 ms. It looks every 75 ms, so that can be one that has been missing for 225.
Linux repeats a lost segment after 200 ms plus the round trip, which includes the wait for the answer, so a single repeat can fall into that span.

We read that in the code, and wrongly took it for the cause of all those failures. Of 40 more runs with their packets captured, 10 failed:

| runs | what had happened |
| --- | --- |
| 7 | A request was lost twice, and came after 416 to 442 ms. The promise forbids such a write to run. After such a poll, the doubt cost the next write. |
| 3, and one of the 7 | A write was sent just before its address moved, and the new holder dropped it after 205 to 230 ms. |

Only the old holder's cable was captured. By the code, a node that first sees bytes missing takes them for two probes old, so a new holder doubts 150 ms after its first look.

## Fix
Narrowed by the rule that replaced the watch. By default a proof lasts for at least 230 ms, and an answer that shows the missing bytes draws an acknowledgement that hastens the repeat. [Its design](../a-write-proves-its-age.md) has the figures: none of 3,000 writes was lost on a link that loses 1% of packets.
A request that is lost twice still comes after 400 ms and is dropped, unless `station_timeout_ms` says that its station waits for longer.

## Test
The simulator's `write_that_linux_repeats_once_runs` has TCP repeat a write after 225 ms, at 320 moments. `write_that_tcp_repeats_in_under_300_ms_runs` takes 270 ms, and is an expected failure: about a fifth of those writes are still dropped.
