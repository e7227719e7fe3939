# 1201: any older passed connection blinded `watch`

## Found by
A model that tested real processes, with no fault.

## How it showed
A connection to the mixer was open while a revision changed the oven's `watch`. Polls then showed a change at the oven's panel for 70 s without an event, and `state` gave the old value.

## Cause
A watch that begins after a connection's `opened` record knows of it only by the chain's summary, which didn't say where it leads.

## Fix
The summary keeps a digest of the controller's name, unless the connection can set no values. Handing the old watch's list to the new one would have cured a revision, but no restart.

## Test
`a_passed_connection_explains_any_change_of_its_own_controller_unless_it_only_asks_the_time`
