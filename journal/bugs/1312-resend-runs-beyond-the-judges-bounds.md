# 1312: a resend runs again beyond the judge's bounds

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
A model that reviewed the known issues.

## How it showed
A write gets its receipt a little late after a restarted leader's hold (1280). A resend runs after exception 5 and a failover (550), and beyond 32,768 unsettled writes.

## Cause
The first is traced in one seed. The write waited 296 ms in the hold, and then 85 ms behind a long queue, of which the device worked for 75. The node's own 10 ms between those writes count as the device's, so a delay of 305 ms passed for under 300.

## Fix
Partly fixed. At `run_once` addresses, exception 5 earns no receipt and the device's time is no excuse. At the bound, the connections with the most unsettled writes lose theirs first.
The rest is open.

## Test
`no_flood_of_unsettled_writes_frees_another_connection_s_resend`. `a_write_behind_a_hold_and_a_long_queue_gets_no_late_receipt` and `nor_does_one_that_has_a_connection_for_each_write` are expected failures. Exception 5 has no test.

## Cost
At a `run_once` address, a command that gets exception 5 can't be repeated for a minute.

## Attempts
Exception 5 was denied a receipt wherever the write had an id. A testing model then showed a script that reads, writes and leaves, and of whose four runs only one got through. A receipt for the later answer would not help a device that sends none, so that was undone.
Nothing was built for the long queue. Refusing new writes at the bound would let one station that takes no answers stop its cell.

## In 0.7.0
A receipt counts from the write's earliest sending, and no wait is excused. Exception 5 earns none. No unsettled write is forgotten, and at the bound a host with more than its share has its new writes dropped. [The design](../receipts-and-spent-ids.md) has the costs.

The tests are `no_wait_for_a_device_excuses_an_answer_that_misses_its_station_s_timeout`, the case `acknowledged_resend_runs_again`, `nor_does_one_that_has_a_connection_for_each_write` and `a_host_that_fills_the_room_for_unsettled_writes_loses_its_own_and_no_other_host_s`.
