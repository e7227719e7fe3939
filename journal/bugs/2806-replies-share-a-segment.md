# 2806: replies share a TCP segment

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
Three equal polls got their replies in one segment 99 times in 100. One PLC is reported to take only the first.

## Cause
All of a turn's replies left in one send.

## Fix
Each leaves in its own. That is a packet and a system call more, which a flood of pipelines can't afford. So each event loop sends at most 2,000 further segments a second, and stations without TCP options are exempt from that limit.
A station with options that can't take joined replies still gets them in such a flood. We chose the limit by estimate, and did not measure its cost.

## Test
`replies_share_a_segment_only_in_a_flood_and_never_for_a_small_stack`.

## Its cost, measured later
On [two-core machines](../plant-of-0.7.0.md) a flood spent the whole limit, and each node sent 11,600 packets a second where 0.6.0 sent 10,300. That helped no station, since the other replies were still joined.
A segment that is refused now counts against the limit too, so a lasting flood gets none, and a node sends 9,900. The test is `a_lasting_flood_gets_no_further_segments_until_it_is_over`.
