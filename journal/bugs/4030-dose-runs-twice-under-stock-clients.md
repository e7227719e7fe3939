# 4030: a `run_once` command runs two or three times under stock clients

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## How it showed
| trigger | client | runs |
| --- | --- | --- |
| One pause of 0.7 s under a poll, and two further polls | libmodbus, tokio-modbus | 3 |
| A cut that keeps a poll or its reply, or a second answer after exception 5 | libmodbus | 2 |
| A router that has forgotten the connection, and answers the confirmation with a reset | pymodbus | 2 |
| `close()` after another request's error, which only half closes | modbus-serial | 2 |
| A close with the answer unread | any | 2 |
| One slow poll over UDP | any that reads replies in turn | 2 |

## Cause
An acknowledged answer earned its receipt unless one of several detectors objected. The flag for a stale reply lasted for one reply, and went by the newest request's arrival. A reset within 100 ms passed for a station that had read the answer. A FIN ahead of the answer was ignored, for the sake of stations that half close.

## Fix
[A receipt needs evidence that the answer was read](../a-dose-needs-a-reader.md), and the detectors are gone.

## Tests
The cases `stale_replies_free_doses`, `routers_reset_frees_a_dose`, `close_ahead_of_the_answer_frees_a_dose` and `unread_answer_frees_a_dose` show the bug on 0.7.0.
`healthy_stations_repeat_doses`, `station_regains_its_receipts`, `doses_go_on_after_a_move` and `status_names_stations_without_receipts` guard the cost.

## What it costs
A station that resets, half closes or uses UDP waits a minute between equal commands (4038). So does one on a connection that has had a late reply, until it connects again.
An idle station's receipt now follows its answer by 300 to 550 ms, so a node that dies in that time costs it a minute too.
