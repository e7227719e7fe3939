# 141: a third interface that comes up stops a running retrofit

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
A bridge such as `docker0` came up on the nodes, and each dropped the floating address at once. Commit 49e09ef carried
on.

## Cause
The fix of bug 76 ignored the node's own route, and with it the memory of the interface that it had chosen.

## Fix
Without an operator's route or subnet to go by, the chosen interface stays chosen for as long as it exists, even while
it is down.

## Test
`a_retrofit_keeps_its_interface_when_a_third_comes_up`, in the address crate's `tests/kernel.rs`.

## Cost
None.

## Attempts
None failed.
