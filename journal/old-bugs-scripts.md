# The scripts of old bugs, on 0.5.0

The models that tested 0.2.0 and 0.3.0 left 214 scripts, each of which stages one bug on real processes, and a campaign of random faults under load.
They lie outside the repository, whose own cases are in `tools/faults`. A script that can't stage its case has not passed.

## What had to change
Unchanged, 197 passed on f2ee8083, on 32 cores at a load of up to 150. We traced the other 17. One is bug 31, three were starved, and the rest needed these changes.

| scripts | why the script was wrong | change |
| --- | --- | --- |
| `slow_resend_runs_again`, `resend_after_all_restart`, `pipelined_resend_runs_again` | Only a station that has counted 256 ids gets the first answer again. | They count 300. The first two have a twin that doesn't, and must get silence, run once and be logged as `duplicate`. |
| `handover_forgets_opening_id` | When a kill takes a receipt along, the next equal frame gets silence. | Each confirmed dose must still have run, and each silent one must be logged as `duplicate`. |
| `declare_lost_misses_moving_cell`, `crash_forgets_drops`, and the flood that fills a history | They sent equal frames in their set-up, which are now repeats. | They vary the id or the value. |
| Six cuts between nodes | They stopped only TCP, which UDP now bridges. Two scripts noticed, and the others passed without their fault. | They stop both. |
| `scattered_damage_never_repaired` | It didn't know the blocks of format 5. | It does. |
| `move_to_older_release` | 0.2.0 doesn't start on today's bundle, which has a file only for each peer's key. | It copies the other keys too. |
| `search_aborts_node` | If its flood overloads a node, a search over HTTP is refused as not whole. | It asks with `partial=true`. |
| `false_late_mark` | It could leave the leader stopped for good. | It clears its trap after each trial. |
| The campaign's checker | It couldn't read format 5, and called any reply after a station's timeout stray. | It takes `replayed` for a resend's record, and allows one late reply under the request's own id. |

To see that they are as strict as before, we ran 18 of the changed scripts on 0.3.0, and all showed their bug. The checker still catches each of its 11 planted faults.
