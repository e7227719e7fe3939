# The scripts of old bugs, on 0.5.0

The models that tested 0.2.0 and 0.3.0 left 214 scripts, each of which stages one bug on real processes, and a campaign of random faults under load.
They lie outside the repository, whose own cases are in `tools/faults`. A script that can't stage its case has not passed.

## The scripts
There are now 216. In one run on the final code, 08e31002, 207 passed, `long_stall_reorders` showed bug 31, and eight couldn't stage their case. The machine had 32 cores and a load of 30 to 90.
So there has been no clean run of all at once. We ran those eight twice more, at a load of 33:

| scripts | then | cause |
| --- | --- | --- |
| `handover_forgets_framing` | 1 of 2, and 12 of 12 with a longer wait in its set-up | In 7 of 18 starts, a line without ids got in step as after a change of leader. A unit that is first asked within two timeouts of that loses its poll. |
| `old_token_keeps_reading` | 1 of 2, and 3 of 3 once its set-up could ask again | A reload closes the old token's connections, and so at times the script's own. |
| `takeover_without_ids_unprobed`, `late_reply_passes_for_probe`, `old_writes_outrun_probe` | 2 of 2 each | Not traced. The first two lost their first poll on a line without ids, which fits the first cause. |
| `greedy_station`, `first_write_after_overload`, `past_station_names` | 2 of 2 each | Not traced. They lost writes outside their fault, which fits a starved machine. |

Earlier runs, at loads of up to 190, had three more verdicts of a fault, all for lost requests. In `greedy_station` the other hosts lost 21% of their writes, `first_write_after_overload` lost 13 of 400,
and `read_after_broadcast` one poll of 15. None recurred on the final code. The five scripts outside the list passed: public feeds, lists and devices, a stale backlog, and a stalled link with a source address.

## The campaign
Six runs of 40 s went on beside the scripts, with the seeds 21 to 26. They had 383 faults, 543,142 polls and 1,625,815 writes, of which 445,343 were confirmed, since two runs were floods.
No write was unlogged, forwarded twice or falsely confirmed, and none of 352,113 timed departures was late. The checker reported these:

| finding | count | judgement |
| --- | --- | --- |
| Late and unmarked | 12 | The recorder's error. Its controller was paused, and got 12 to 16 merged requests with the last one's stamp. |
| Out of order after a stall of over 1 s, without a source address | 3 | Bug 31 |
| Two polls ran in the other order | 1 | Their path to the controller had stalled, and they went over two connections. No write lay between them. |
| Marked late, but on time | 39 | Each was near a stall, a cut or lost packets, and the mark goes by the acknowledgement. |
| A reply after its station's timeout | 16 | A request with an id is answered however late. |
| `waited_us` is off by over 12 ms | 14 | Not traced. Those that we read were too long, by up to 35 ms. |
| An outage outlasted its fault | 18 | Not traced |
| Requests lost with no fault near | 198,459 | All but 1,924 were in the floods. With this load on the machine, the campaign says nothing of availability. |

Eleven of 9,441 resent commands ran twice. The checker faults that only in one shape, which none had, and we didn't trace them.

In a run on f2ee8083, a resend got exception 10 though its original had run. Lost packets had held the original up for 307 ms, so its station's close looked prompt and earned a receipt. That is assumption 90.

## What had to change
Unchanged, 197 passed on f2ee8083, on 32 cores at a load of up to 150. Of the others, one is bug 31, two were starved, and 14 needed these changes.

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
| The campaign's checker | It couldn't read format 5, and called any reply after a station's timeout stray. | It takes `replayed` for a resend's record, and allows one late reply under the request's own id. A write's must meet the checks of a confirmation or of exception 10. |

To see that they are as strict as before, we ran 18 of the changed scripts on 0.3.0, and all showed their bug. The checker still caught each of its 11 planted faults.

A second model read the changes in this table. Our first excuse for a late reply would have passed the late confirmation of a dropped write, which is now a twelfth planted fault.
One gap is left: the checker doesn't compare a late reply's data, echo or unit, takes any exception but 10 for the device's, and doesn't call such an answer withheld.
