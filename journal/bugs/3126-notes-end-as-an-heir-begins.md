# 3126: a holder ends its notes just as an heir takes them up

## Found by
`qgate plant faults` with `on_failover = "keep"`, once in 504 faults on a crowded machine, before the release.

## How it showed
A write had two records, both dropped: `address_moved` from the former holder, and `no_quorum` from its heir.

## Cause
The holder had stalled, and [stopped keeping](../kept-connections-by-default.md#a-full-loop-gives-way) in the millisecond in which its address moved. It took a write that came 7 ms later for its own alone. We infer that the heir had not heard of the end, and got that write too.

## Fix
A write counts as noted until 250 ms after the notes have ended. No node becomes an heir on older news.

## Test
`a_write_may_reach_an_heir_until_long_after_the_notes_have_ended` checks the rule. No test stages the race.

## Cost
If the address moves in that time, the former holder's last writes are only notes.
