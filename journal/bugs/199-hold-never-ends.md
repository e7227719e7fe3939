# 199: peers keep each other's hold alive

## Found by
The seeded simulator's check of progress, in about one of 40,000 fresh seeds. A model traced it.

## How it showed
After a stall of a controller's path, writes to it were dropped as `held` for seconds after the last fault. In one run the hold was still there 5 s later, through a change of leader.

## Cause
Each node tells its peers how long a stalled write may yet be in transit, and the peers pass that on. Each trip adds its own time and an allowance for drift.
A node took the newest word for the end of its hold, so word that went round could push that end ahead again and again.

## Fix
Every word is an upper bound on the same moment, so a node keeps the earliest. It already did so for the write's expiry.

## Test
`word_of_a_stall_that_comes_round_again_does_not_prolong_its_hold` in `holds.rs`. The four seeds that showed it pass.

## Cost
None.

## Attempts
The probe was suspected first, since the last sign of life was three answered reads.
