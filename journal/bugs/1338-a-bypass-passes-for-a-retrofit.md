# 1338: a bypassed controller raises no alert, and `release --undo` calls it guarded

## Found by
A model that had written none of the product, on the released program.

## How it showed
A guarded mixer was plugged into the stations' switch. After a restart, `status` said "Retrofit in progress", and no alert was pending. After a release that had reached no node, `--undo` said "guards again" with that cable still wrong.

## Cause
One flag stood both for a cable that had yet to be moved and for one that had been moved back, and it silenced three alerts. `--undo` looked at the cables only on nodes that had a release.

## Fix
The chain says whether an address has ever had a holder. If it has, a controller on the stations' network is critical in `status` and fires `QgateControllerBypassed`, unless the cell is released. `--undo` checks the cables on every node, and says so if there was no release.

## Test
The case `bypassed_controller_passes_for_guarded`, and a test of the alert rules.

## Cost
`--undo` is now refused for a cell that was never released, while one of its controllers is off. The bypass itself is still not in the chain.

## Attempts
An alert on every unmoved cable was weighed. It would fire all through commissioning, and be silenced.

Another model then found that running nodes said only "Controller unreachable": our case had restarted them, as the first script did. A holder never asked the stations' network for the address. It now probes with each reminder, every 10 s, as the case `running_nodes_miss_a_bypass` checks.
An older test waited for the words "Retrofit in progress" after just such a bypass, and now waits for the true ones.
