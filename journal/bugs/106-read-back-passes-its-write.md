# 106: a read-back overtakes its own write

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A controller with `max_connections = 4` took 2 s over a write. Its station gave up, read the register back, and was told the old value. The write took effect afterwards.

## Cause
The node where the station is connected lets a read-back go once the write has timed out, and relies on the device to keep the order. A device does that only within one connection. The poll could take another in three ways:
- It went on a further connection, as in the report.
- With `max_in_flight` above 1, it went on a new connection for writes, beside the reads that drain the old one.
- With `timeout_ms` below `transit_max_ms`, it was let go while the write could still lie in a stalled link.

## Fix
While a write may lie unread in the device, all polls take the connection for writes. If the write is on an earlier connection, they also wait for the drain.
A read-back of a write that got no answer waits for `transit_max_ms` as well as for `timeout_ms`.

A device that ignores the probe is still drained by the stations' own polls, so a read-back may be one of those.

## Test
The line's `no_poll_on_another_connection_passes_a_write_that_its_station_has_given_up` and `a_new_leader_s_poll_waits_for_the_writes_that_its_predecessor_left_in_the_device`,
and the gate's `a_read_back_waits_for_as_long_as_its_write_may_be_in_transit`.

## Cost
After an unanswered write, a controller's polls share one connection until it has answered a read. After a broken connection they wait for `max_in_flight` + 2 round trips.

## Attempts
We also guarded against a write whose timeout is renewed by the answers before it. The line renews none, so that guard was removed.
