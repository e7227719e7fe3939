# 4041: polls got another client's record, the next reply's bytes, or an old reading

## Found by
Three models that tested 0.7.0 on real processes.

## How it showed, and why

| it showed as | cause | fix |
| --- | --- | --- |
| 30 of 30 reads after a selection gave another record. | Only a commander's polls stayed with its writes, and under `max_connections` nobody's. | [Reads follow writes](../reads-follow-writes.md). |
| A reply that was eight bytes short was filled from the next, and passed on. | The check needed a bad header behind the reply, and a shorter rest passed. | A reply is refused if another awaited one begins inside it, and not behind it. |
| A sensor that ignores probes gave a reading 1.3 s old. | A unit that was being served stayed so through a timeout. | Its next reply is withheld, and one silence lets any others out. |

## Test
The fault cases `selected_record_is_read_as_another_client`, `cut_reply_is_filled_with_the_next` and `stalled_sensor_gives_a_poll_old_values`. The line's model has `a_station_s_reads_go_the_way_of_its_write_though_it_commands_nothing`, `a_reply_that_is_broken_off_is_never_filled_with_the_next` and `such_a_board_s_stall_gives_no_poll_an_older_reading`.

## Cost
A pipelined reply's bytes are searched once. The sensor loses two polls and a timeout for each lost frame, where it lost one poll.
We first let a probe follow that silence. Each one stayed owed, the list of debts overflowed three times as often, and the board's test fell to 1,460 answers of 2,000.

## What is left
A next reply that itself comes in pieces, with its first piece ending before its function code and ending just where the cut one should, can't be seen. The first search took ordinary values for a reply ([4380](4380-values-pass-for-a-cut-reply.md)).
