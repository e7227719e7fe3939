# 1384: a device gets no more writes until somebody acts

## Found by
A model that had written none of the product, on real processes.

## How it showed
A UDP device that was told to only listen never got its restart. The same end awaits a device that ignores reads (bug 388), and one whose only connection a paused leader holds.

## Cause
A probe's timeout on a new connection counted as being turned away, and no restart is sent to a device that does that.

## Fix
Only a close by the device keeps the restart back.

A paused leader's kernel keeps its connection alive, which no other node can end without a source address. So `init` and `apply` refuse `max_connections = 1` with neither that nor `idle_close_ms`. Nodes still run such a file and warn of it, since a refusal at the upgrade would stop a plant that works. A device on loopback is left out: all three nodes then share its machine.

With `idle_close_ms` alone, a leader that is paused while its connection is open still keeps it. That setting is for a device that other clients share, and is taken as the plant's word that it may be busy.

**Still open:** bug 388 after an unanswered write, for which its file says why no rule is safe.

## Test
`a_listener_gets_its_restart_although_a_timeout_ends_each_new_connection` fails on 0.5.0's code, and passes. `paused_leader_keeps_only_connection` was expected to show its fault. It now runs on a network, with a source address if `init` insists on one.

## Cost
None.

## Attempts
We weighed three cures for the paused leader, and built none.

- A second process that closes the sockets of a stopped one is stopped too when a machine or a container is paused.
- A filter that makes the kernel's keepalives fail once a lease has run out has the same limit.
- A reset from the successor in the old leader's name needs that node's address and sequence number. A source address is that cure without the forgery.

None of the first two helps after a cut or a loss of power either, where the device keeps the connection just the same.
