# 1392: the lead moved with no fault

## Found by
The simulator's `--healthy` seeds.

## How it showed
In 3 of 1,200 seeds the lead moved, and a write was dropped as `held`.

## Cause
One measurement in which chance gave a follower three quarters of the requests drew the lead. So did the decay of a load that had ended.

## Fix
Partly fixed. It takes three measurements in a row, in none of which the load has fallen by a third. A move for a lasting load can still cost a write.
Those three seeds now pass, and so do 600 fresh ones. In seed 1246000168 the lead still moves after 6 s, and a write is dropped as `held`. That controller's queue is a whole deadline long, and drops writes all the time. The former leader works it off for 40 ms while the new one holds its own, and the device then idles for 24 ms.

## Test
`only_a_load_that_lasts_draws_the_lead`. The expected failure `a_move_of_the_lead_with_no_fault_drops_no_write` stages the rest with an overloaded controller, since a pinned seed lost the case whenever the timing shifted.

## Cost
The lead follows its stations 2 s later. Two tests wait that much longer for it.

## Attempts
The first version only counted measurements. A testing model showed that a burst of 0.3 s still moved the lead, since the smoothed load takes seconds to decay.

No move for load while a controller had a backlog mended three seeds. But one of 3,000 others then failed in the same way, so no gain was shown, and it was left out.
