# 36: `release --undo` logs `resumed` while stations still write past the gate

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A released controller was given its floating address on the stations' switch, as the manual says. `--undo` exited with
0, and all 287 later writes reached it unlogged.

## Cause
Only a retrofit's speaker looked for the controller during a release, and only its trouble counted as a bypass.

## Fix
Every released floating address is probed, and any host that answers for it counts as the controller on the stations'
network. The command also no longer stops at a first such address that has no controller.

## Test
`a_release_is_not_undone_while_its_controller_has_the_floating_address`, in `crates/qgate/tests/field/routes.rs`.

## Cost
One ARP probe a second for each released address, within the routine limit.

## Attempts
Treating `Taken` as a bypass was not enough by itself. A node that had not been restarted never probed, and so never
heard the controller. Stations that were pointed at another address still can't be seen.
