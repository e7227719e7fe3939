# A revision whose signer has expired needs witnesses

A node that returns sees the same bytes in two histories. In one, Eve signed while her token was valid, and the other nodes took that. In the other, she signed afterwards with her clock set back (bug 4071). Nothing in the revision tells them apart.

| option | result |
| --- | --- |
| Go by the node's clock alone. | A node that was down never catches up, until another administrator applies something. |
| Believe any peer that runs it. | A node on an empty folder trusts its bundle, so whoever has one machine could change all. The case stages that. |
| Believe only the node's own chain. | A spare has none, and neither has `apply`. |
| Believe two other nodes, or the own chain. | Chosen. A leader logs a revision only once two nodes run it, so these are one rule, and the chain serves when one of the two is down. |

The first plan changed only the node. But `apply` would have taken the one machine's revision for sound, and signed Eve's new token into the next without listing it. It now goes by the same witnesses.

For hidden tokens, the report proposed that nodes refuse such a list. That would leave the token working in a stored revision, and refuse the revision that revokes it. So the entry is ended where the list is read, which covers nodes, commands and old revisions alike.

For numbers, a bound on the step from the running revision wasn't enough: one at the very bound on a single node would put its successor out of the others' reach. So a number may also go by the count of what it follows, which each successor raises with it.
