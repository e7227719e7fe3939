# 1311: the gate kept a drive running after its station had died

## Found by
A model that had written none of the product, on real processes.

## How it showed
A drive's connection stayed open, or the gate's own reads fed its watchdog, in five staged ways.

## Cause
| way | cause |
| --- | --- |
| A last write behind polls | It reached the leader after the word of the station's leaving. |
| A close by the node, or UDP | Nobody reported it. |
| A screen polls a dead unit | Each timeout drew a probe to the unit that had last answered. |
| A slow boot | One unanswered probe ruled the second connection out for good. |
| A screen's exception 5 | Each one put the hang-up off by 30 s. |

## Fix
A writer holds a lease. Each node names its writers every second, and the leader gives one up at its fourth roll call without word. It counts calls and not time, so its own pause ends no lease. That replaces the list of reminders, and also covers a station that is lost with its node.
Every close is still reported at once, and again when its last request has ended, so the usual delay stays 250 ms.
Probes spare a unit that no station has asked for a second. A probe counts as ignored only if that happens twice in a row while the device answers something else. The wait for a later answer ends 30 s after the writer left.

A second round took three more ways. [The design](../watchdogs.md#who-may-be-in-command) has the options.

| way | cause | now |
| --- | --- | --- |
| A screen had written later, and polled on | Its polls counted as taking over. | Only steady writes do. The loss of any other writer that has stayed ends the connection. |
| `settle_ms` | The line declined any hang-up that could cost a write. | It declines only for a brief visitor, or with `keep_alive_ms`. |
| A change of leader | The new one knew no writers. | It learns them from its first three roll calls, and then moves all other polls aside. |

A third round removed the ranking of steady writers, after a further model had turned it round with one pause of a second. The loss of any steady writer now ends the connection, whoever writes on.

A fourth round [removed all ranking](../writers-are-not-ranked.md), which ended a hang behind a later writer, the loss of one that writes seldom, and the three ways under "Attempts".

A fifth round took the last way, in which a second host's requests feed a watchdog that goes by the address. [`watchdog_ms` declares one](../watchdog-by-address.md), and that it is set is an assumption.

## Test
`lost_station_keeps_drive_running` and `successors_probes_feed_a_drive` show their faults on 0.5.0, and pass. So do `polls_of_a_dead_unit_draw_no_probes_to_a_drive_whose_station_is_silent` and `a_device_that_was_slow_to_start_gets_its_second_connection`.
The second round's are `a_station_s_loss_is_shown_while_screens_that_wrote_before_and_after_it_stay`, `a_new_leader_shows_the_loss_of_a_station_that_wrote_under_the_last` and `a_drive_that_must_settle_sees_the_loss_of_a_station_that_had_stayed`. Each fails without its fix.
The fourth round's are `a_station_that_hangs_is_not_covered_for_by_a_screen_that_wrote_later`, `the_loss_of_a_station_that_wrote_once_is_shown_while_a_screen_writes_steadily`, `the_loss_of_any_of_twelve_steady_writers_is_shown_while_the_others_write_on`, `so_it_does_in_its_first_moment_and_beside_another_writer` and `a_station_that_connects_again_does_not_hide_the_loss_of_one_that_left_with_it`. They replace the third's.
The fifth round's are `a_second_host_s_writes_do_not_feed_a_watchdog_that_goes_by_the_address`, which replaces an expected failure of that name, and the case `second_host_feeds_a_watchdog`.

## Cost
A follower sends one small message a second for each connection that has written. A pause of 5 s of the station's node ended its drive's connection, and one of 2 s didn't.
Any screen that has written stops a drive when it closes ([bug 1780](1780-closing-a-screen-stops-a-drive.md)). A device with `settle_ms` serves nobody for that long after a hang-up ([bug 1624](1624-hang-up-costs-a-settling-device-writes.md)).

## Attempts
- Sparing only the units that this line had written missed a drive whose last write went by an earlier leader. A second model found that.
- Sparing every unit also from the probe that brings another into step failed `it_costs_the_sensor_nothing_if_another_unit_is_known_to_answer_the_probes`. That probe therefore spares only the units that this line has written.
- A line whose `probe_unit` was spared sent no probe at all, and the next write expired behind one. It now asks the unit that it last heard (`spared_probe_drops_next_write`).
- Seniority alone first decided between two steady writers. Another model showed that the closing of a screen which wrote a sign of life each second then stopped a drive that was commanded ten times a second. The senior then had to write about as often.
- That pace was first the mean of a whole run. A further model showed that one recipe of 500 writes then hid the commander's loss for over a minute. It then became the longest recent pause, which one hiccup turned round.

A testing model found that the third round fails with over eight steady writers, since a node remembers no more and forgets each before it counts as steady. The third round's own tests were not run without the fix, though its first script was.
That model also showed two more ways. A new leader doesn't know who wrote steadily, so a loss in its first 3 s is missed beside another writer. And a node remembers only one station that has left, so one that connects again can hide a second loss.
