# 1512: `restart_with_two_after_s` doesn't act if the third node's disk hangs

## Found by
A model that had written none of the product, on the released program.

## How it showed
One node's disk hung, and another node rebooted. No write ran in 20 s, where a dead third node costs 2 s.

## Cause
`is_stranded_with` and `check_lost` want the third node silent. It is heard, but can't flush the new recovery id.

## Fix
A third node that says its disk has stalled counts as silent for that wait. It isn't let back in while it still says so and one of the other two is recovering.

## Test
The case `hung_third_disk_defeats_restart_with_two`, which used to be expected to fail, and the simulator's `two_go_on_beside_a_third_whose_disk_hangs_whenever_that_wakes`.

## Cost
A disk that hangs for longer than the setting, while a peer reboots, now has the chain note a possible loss. `declare-lost` still refuses a node that answers.

## Attempts
The protocol's model wasn't changed or run again. By reasoning, silence was never what made this safe: a paused node wakes too, and both survivors have flushed its revocation by then.
The first fix kept a lost node out for as long as it reported a slow disk, so the next fault stopped the cell. Tester f9 found that, and its case is `lost_node_with_hiccups_never_rejoins`.
