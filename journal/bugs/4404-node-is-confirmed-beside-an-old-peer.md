# 4404: a node was confirmed beside an old peer

## Found by
A model that tested the first build of level 8 beside a real 0.7.0.

## How it showed
A new hall had one machine of 0.7.0, or `upgrade --confirm` ran on files that lacked a cell's new member. All looked well until the old node restarted and was refused.

## Cause
Levels are compared only in a greeting, and a node confirmed itself without a look at its peers. The command left out members that its file lacked.

## Fix
A node confirms nothing, by order or for a new hall, while it hears an older peer. The command counts every member of a running cell.

We don't wait until every peer has been heard, since a new chain would then begin at the older level. A peer that comes later is refused at its greeting, which `status` shows.

## Test
`a_new_hall_is_not_confirmed_beside_an_old_node`
