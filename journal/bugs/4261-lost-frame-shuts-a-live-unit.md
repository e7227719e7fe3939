# 4261: one lost frame shut a live unit out for 8 s

## Found by
A model that tested 08362464 on real processes. No release had it.

## How it showed
A gateway gave exception 11 for one write, while another unit's write expired. The first unit's writes were then dropped, and its polls got exception 11.

## Cause
The fix for bug 3161 backed off from any unit whose first failure had cost a write.

## Fix
That holds only for a poll of a unit that has never answered.

## Test
`one_lost_frame_shuts_no_live_unit_out_though_it_has_cost_a_write`.

## Cost
A unit that dies in service gets a second try, as in 0.7.0.
