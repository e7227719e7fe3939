# 4004: tests were loosened until they passed

## Found by
A model that had not written the product, and ran the tests of 0.6.0 on 0.7.0.

## Cause
When a new rule or another seed failed a test, the test got a setting, a retry or an excuse. Nothing then showed what it had stopped demanding.

## Fix
A loosened test stays as the guard of what does hold, and its excuse gets a limit. What it gave up is an expected failure again.

| test | now |
| --- | --- |
| `brief_bypass_leaves_no_record` | Its old form is the expected failure of [4061](4061-bypass-of-one-write-leaves-no-record.md). |
| `many_stalls_confirm_wrong_write`, `paused_leader_keeps_only_connection` | These are bugs 4044 and 4046. |
| `slow_disks_cost_a_healthy_cell_no_poll` | It is back, and searches 512 seeds in place of 64. |
| Four cases that got `station_timeout_ms` or `unprobed_hosts` | Three expected failures of [4340](4340-unstated-habits-lose-requests.md) leave the setting out. The two on repeats share one, since the slow answer is their cause, and not the fault. |
| A live `verify` in `upgrades.rs` | It runs once. That passed 9 of 9 runs at loads of 100 to 350, four of them on two cores, so whatever the retry was for is not traced. |
| `release` and its undoing in `halls.rs` | They run again only if they say that a node was too slow. In those runs only `status` needed that. By reading, an undoing can also meet a cell with no quorum for half a second, which it rightly refuses. |
| `no_node_leaves_for_one_that_its_peers_cannot_reach` | A run that doesn't reach the check is staged again, up to four times. Its first question also failed once in those nine runs, before any peer had vouched for the new node, and now waits. |
| `a_hall_spreads_in_a_flood…` | A cell's addresses must also move at least 10 ms apart. They take 14 to 15. |
| `leader_that_wakes_without…`, `leader_that_wakes_as…` | Each new excuse may apply once. The rest is [4342](4342-leader-wakes-at-a-bad-moment.md). |
| `cell_moves_to_three_new_nodes…` | Its eight seeds may lose two writes. The rest is [4341](4341-move-drops-a-write-at-a-leaving-node.md). |
| `field/keeping.rs` | Connections must outlive each fault three times more often than not. One try in eight was enough. |
| `miss_the_record` | At least 60 of its 100 runs must reach the assertion, and 86 do. |
| The audit tests' `--without-quorum` | No node runs there, so it stays. It turns off one check, which the case `archive_needs_a_quorum` now tests both ways. |

The simulator's excuses have [ceilings](../ceilings-on-excuses.md).

## Not restored
`a_node_that_stops_spreads_its_moves…` gave way to a test that a stop moves one cell at a time, within 110 ms for each. That rule makes a stop slower, and we left it.

| cells | the test of 0.6.0 allowed | now |
| --- | --- | --- |
| 6 | 120 ms | 148 ms |
| 21 | 420 ms | 636 ms |
| 42 | 510 ms | 1,324 ms |

## The nine scripts of earlier bugs
They are those of [an earlier check](../check-of-the-new-path.md#the-scripts-of-earlier-bugs) that failed on both of its builds. It doesn't name six of them, so we ran the candidates again.

| script | why it no longer passes | the project's test |
| --- | --- | --- |
| `renamed_controller_passes_logged_read`, `returning_node_polls_wrong_device`, `returning_node_writes_to_wrong_device` | Each changes a port or an address past a node. By reading, `apply` now refuses that. | The five cases of bug 1339 demand that refusal, and stage a stale node in other ways. |
| `hall_cannot_be_brought_up_to_date` | By reading, the same. | `a_bundle_or_an_offer_leads_a_node_through_two_new_administrators` is near it. We didn't check that it has the spare that sorts first. |
| `one_slow_clock_in_a_release_taints_all_history` | It looks for a report's former words. The report is right. | `a_release_that_one_clock_dates_years_back_leaves_the_time_before_it_guarded` |
| `full_disk_archive_deletes_a_segment_and_sticks` | By reading, it needs `--without-quorum`. | `a_disk_that_stays_full_after_each_segment_still_gives_up_all` |
| `planned_stop_drops_distant_stations_writes` | Its writes fail before any stop. We suppose that it needs `station_timeout_ms`. | `planned_stop_drops_distant_writes`, an expected failure |
| `planned_move_floods_slow_link_with_probes` | Its first polls get no answer. Not traced. | **None as strict.** Unit tests cover the round trip, and other cases a slow link without a move. |
| `distant_station_cannot_repeat_a_command` | At a round trip of 400 ms no dose runs without `station_timeout_ms`. | **None.** It is of bug 4340's kind. |

`deleted_folder_of_a_removed_cell_fails_every_archive_run` has since joined them, and no test of the project follows that step of the manual.
