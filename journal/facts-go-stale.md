# A fact that was learnt once goes stale

Bugs 17, 32, 33, 35, 49, 69, 76, 78 and 103 had one shape. The node found something out about its surroundings, acted on it for good, and took a
failure to find out for a pass.

| fact | it used to be | it is now |
| --- | --- | --- |
| A host name's address | Looked up in five places, each once or on failure, and on threads that others waited for | One book for the process, refreshed every 3 s on its own threads |
| An address is free | Three unanswered probes | The same, once the node has heard any host on that network |
| The way to a retrofitted controller | Whatever the routes said | The interface on which the controller answered, and no other |
| Our routing rules come first | A fixed priority | Looked at every 40 ms, and moved ahead |
| What this node has put in the kernel | A set in the process's memory | Read back from the kernel, by the routes' metric |
| A path is cut | A check that once passed and now fails | The same, unless a connection has been made since |
| A station is in reach | Any packet, or any answer to a ping | Something that shows that it hears us |
| A token or key is valid | Checked as a request or connection began | Checked for as long as that lasts |

## What the rule costs

Each recheck is work that an idle node does: a query for each name every 3 s, and a dump of the routing rules every 40 ms. Neither is on a write's path.

Each also leaves a window, as long as the gap between two checks. Where a window could let a wrong write through, we tried to make the missing
fact fail closed, so that the gap costs only time. That worked for a retrofit, whose route moved to a table that forwarded packets never reach.
It did not for names: waiting for a fresh answer would put the name server on the path of every failover.
