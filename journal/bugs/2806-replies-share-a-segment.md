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
