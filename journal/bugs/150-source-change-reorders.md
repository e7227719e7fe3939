# 150: a stall during a change of source address reorders writes

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
The followers had reloaded a new source address and the leader had not, when its link to the controller stalled for 5 s.
The new leader wrote from the new address after 1.1 s, and the old write arrived after hundreds of newer ones.

## Cause
A handshake from the new address ends no connection from the old one, so the hold lasts only `transit_max_ms`, as in a
cell without a source address.

## Fix
A node keeps the source address that the chain has, even if its plant file has replaced it, and even after a restart. A leader goes on writing from it until
no controller is held, and each one with an unanswered write has taken a handshake. It then lets the writes in flight end, and only then gives the address up.
`cell/src/gate/addresses/change.rs` has the rule.

## Test
`source_change_reorders` in `tools/faults/cases` shows the fault on 373e9f8, and passes with the fix. So did a variant that restarts the followers.
The simulator has one source address for each cell, and doesn't cover a change.

## Cost
A controller that is switched off with a write unanswered puts the change off until it is back, and `status` says so. The writes of the whole cell pause for the slowest one in flight.

## Attempts
None failed. An old address that another host has taken, or that the plant file gives another use, can't be kept. The change then has the promises of a cell without a source address.
