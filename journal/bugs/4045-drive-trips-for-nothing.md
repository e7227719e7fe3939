# 4045: a drive tripped for nothing, and a small device ran out of sockets

## Found by
Models that tested 0.7.0 on real processes.

## How it showed, and why

| it showed as | cause | fix |
| --- | --- | --- |
| The leader held three connections under `max_connections = 2`. | The connections for polls and for onlookers didn't count each other. | One count covers all, from each dial to its close. |
| A commander's idle second connection stopped its drive. | Silence went by the connection, and `commanded_by` by the station. | A named station is silent once all its connections that have written are. |
| Seven ordinary closes filled a W5500's eight sockets. | It never closes its own half, and the kernel never resets. | The node keeps such a socket for a second, and then resets it if the device's half is open. |
| A planned stop soon after an outage ended a drive's connection. | Bug 2882, which was fixed since. | None was needed. |

## Test
`a_device_that_is_slow_at_times_never_has_more_than_max_connections`, `a_named_station_is_silent_only_once_all_its_connections_are` and `a_device_that_never_closes_its_half_gets_its_socket_back`. The simulator asserts `max_connections` at each dial.

## Cost
If one connection of a named station hangs while another that has written goes on, the drive now runs on. The gate can't tell that from an idle one, and the plant file has said that the station is in command. Without `commanded_by` nothing changed.
