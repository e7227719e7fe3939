# 77: a reload leaves an address with no holder, and one mistyped controller stops its cell

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
- One edit gave each cell the source address of the next. With four loops, a cell then took no write until its lead
  moved.
- A controller with a wrong digit, which the default route led to, stopped all writes of its cell.
- A released cell's port went to a new cell, and stayed shut until a restart.

## Cause
- A node had one claim for each address. The loop that lost an address withdrew it after the loop that gained it had
  claimed it.
- Controllers behind two interfaces made the source address unusable for all.
- A new port took over the socket that the release had shut, and assumed that it was listening.

## Fix
- Each loop withdraws only its own claim (`address/src/claims.rs`), and the engine no longer withdraws claims to
  addresses that have left a cell, which the node already did.
- The source address serves the interface with the most controllers, counting first those that need no router. `status`
  reports the others.
- A new port asks its socket whether it listens.

## Test
`a_loop_withdraws_only_its_own_claim`, and `a_controller_behind_another_interface_stops_no_other` in
`crates/qgate/tests/field/routes.rs`. The first is a test of new code, since the race can't be staged at will.
The port has `the_port_of_a_released_cell_opens_for_the_next_cell_that_gets_it`, in `crates/qgate/tests/node/release_order.rs`.

## Cost
None.

## Attempts
Refusing the file would not have helped a node that restarts with it. Choosing the interface on which the source address
lies is wrong in a retrofit, where that is the stations'.
