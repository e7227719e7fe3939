# 146: a node that restarts without DNS removes its own ban on forwarding

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
A killed node restarted while its controller's name didn't resolve. UDP writes that were routed through it then passed
unlogged. Commit 49e09ef kept the ban.

## Cause
The fix of bug 76 removed whatever the plan lacked, and the plan lacked the unknown name.

## Fix
No ban is lifted while any of the node's controllers has an unknown address.

## Test
`a_ban_on_forwarding_stays_while_a_controllers_name_is_unknown`, in the address crate's `tests/kernel.rs`.

## Cost
After a reboot without DNS there is no ban to keep, so a controller that must never be routed to is better listed by its
address.

## Attempts
None failed.
