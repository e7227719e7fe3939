# Listen-only mode, or one ignored poll, shut a controller

## Found by
Several models that tested 49e09ef.

## How it showed
After function 8/4 no restart ever reached the device. A screen that polled an address which the device ignored cost another station 88% of its writes.

## Cause
Writes waited for a read that a listening device never answers. Each ignored poll held the one slot for `timeout_ms`, and the line backed off only from whole units.

## Fix
Once its probe has failed, a line that has sent 8/4 lets 8/1 pass, ahead of any overdue read, and drops other writes.
The chain's summary notes whether a controller's newest unanswered write is an 8/4, so a later leader's line does the same.

A poll that times out twice while its unit answers others is tried only now and then, like a dead unit, and `status` names it.

## Test
`a_device_that_only_listens_gets_its_restart_and_no_other_write` and `a_poll_that_is_always_ignored_is_only_tried_now_and_then`, in `device-io/tests/line/model/ignored.rs`.
The fault case `new_leader_locks_listener_out` shows the fault on 373e9f8, and passes now.

## Cost
An ignored poll still takes the line for one timeout in 33.

## Attempts
Letting every 8/1 pass was rejected, since it could overtake an ordinary write in a stalled device.
