# 142: routes outlast a kill that comes with an upgrade or a new peer port

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
The manual's upgrade kills the last old node, whose routes then stayed for good. So did a killed node's if its
`peer_port` changed too, which was reported as bug 149.

## Cause
The fix of bug 76 knew a node's routes only by a metric that follows from its name and port.

## Fix
At its start a node also removes our routes with any other metric, if they are for one of its own addresses or
controllers.

## Test
`a_node_removes_the_routes_of_an_earlier_release_or_peer_port`, in the address crate's `tests/kernel.rs`.

## Cost
A route for an address that has also left the plant file still stays in those two cases.

## Attempts
None failed.
