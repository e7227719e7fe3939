# One address for a name, and the chain says which

## Problem
A controller's name can stand for two addresses at once: on two connections, on two nodes, or in one answer. Read-backs and the order of writes both assume one (bug 1310).

## Options
These were weighed by reasoning, and only the last was built.

| option | why, or why not |
| --- | --- |
| End a line's connections when its node's answer changes | It mends one node, and no failover. |
| Always take the lowest address | Nodes would mostly agree, but a standby would never be tried, and a stale node would still write to the old device. |
| Keep the address with each unresolved write, and tell the peers | It keeps the order, and says nothing of where the next write should go. |
| **A record in the chain** | Every leader starts where the last one was, and an auditor sees each change. |

## Rules
- The leader stops a controller's writes, waits until none is in flight or held, and logs the address. Writes go on once that is committed, on new connections.
- A handshake ends only the holds of writes that follow the record.
- A look-up counts against the record only if it was asked for after the node saw that, or if the record is from before the node's start.
- An address that is still listed is left only if connecting fails. With a source address, it is never left under a write in doubt.
- An address that has left the name is given up once its holds have run out, since a replaced device may never answer. If both are one device, a write that stalls for longer than `transit_max_ms` can then come late.
- A node that has had no answer since its start sends nothing, since the record may be of any age.
