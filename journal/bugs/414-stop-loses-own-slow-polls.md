# 414: a planned stop loses the slow polls of the leader's own stations

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
With a source address, such a poll got no answer, and the stop waited a whole timeout for it.

## Cause
Only relayed polls put off the handover, so the lead and the source address moved under a local one.

## Fix
A leader that is leaving keeps the source address until its own stations have their replies, for up to 1.25 s. It reads no more from them, so that wait ends by itself.

## Test
`a_planned_stop_keeps_the_source_address_for_a_slow_poll_of_the_leaders_own_station`, in the simulator's `addresses.rs`, fails without the fix. The finder's script passes.

## Cost
The handover can come 1.25 s later. Stations that keep slow devices busy all the time lose about as many polls as before, since it then comes under their next ones.

## Attempts
Marking a local poll as outlasting the route would have helped only stations without ids, and the finder saw the others lose theirs too.
