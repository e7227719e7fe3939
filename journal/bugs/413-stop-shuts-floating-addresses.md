# 413: one slow request shuts a cell's floating addresses during a planned stop

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
All of the cell's floating addresses refused connections, and reset idle ones, until a slow request to one controller had ended.

## Cause
One departure was worked out for the whole cell. The fix of bug 232 then kept an address for as long as it had a connection, and an idle one that waits for the next holder counts as such.

## Fix
Each address waits only for the requests to its own controller. It waits for a write to the end, since its retry would run again.
It waits for a poll to the end only if no other station is known to use the address. Otherwise a poll gets one deadline, as in 0.3.0.

## Test
`at_a_planned_stop_an_address_waits_for_the_requests_of_its_own_controller_alone` and `at_a_planned_stop_only_a_slow_write_keeps_an_address_from_its_other_stations`, in the simulator's `addresses.rs`. Both fail without the fix. The finder's script passes.

## Cost
A slow poll through an address that several stations use is reset. A slow write still shuts its own controller's address to other stations until it has ended.
An address counts as shared once a second host has connected, even if that has long gone. Another model showed that this resets the only station's slow poll, as 0.3.0 did.
We kept it, since that host may be one that connects for each write.

## Attempts
The finder blamed the fix of bug 343, but 0.3.0 already had one departure for the cell.
An address can't both move and stay, so one of the poll and the other stations must lose. A gateway with a dead unit would lose its writes at every stop if the poll won.
