# Station rules

## The problem
Any host that reached a node could write to any controller.

## Where the rules are applied
The node that a station is connected to applies them, once it has cut the stream into frames. So pipelined and split
frames need no care of their own. The leader could apply them instead, which would make a change take effect at one
point in the chain. But polls would need the host passed along, and a flood of forbidden polls would cross the network.
The price is that a host is shut out only when all three nodes have reloaded, so each node notes the change itself.

A host's rights at one controller are worked out once for each connection, and again after a reload. A table for each
controller was the alternative, but a rule with wildcards would be copied into every one of them.

## What a range admits
Decoding a write for the log is not the same as bounding what it can do. Three cases differ, and each is refused:

- A write that starts at 65,535 and counts two. The log's span stops at the end of the table, and a device may wrap.
- Four bytes for each register. A 16-bit device that goes by the byte count writes twice as many.
- Function 23 whose read half touches `logged_reads`.

## Changes in the chain
A node that restarts does not know what its rules were. Noting all the rules at each start needs no state, but with 400
stations and 420 cells it would add about 6 MB to the chains at each restart. So the node keeps the last file that it ran,
and notes the difference. If it dies after saving that file and before its note commits, its own note is lost. The other
two nodes' notes and the fingerprint in its next start note remain.

## Cost
With 401 stations, and the load's host matching the last of its 20 rules, all of a request's classification and
checking took 0.18% of the nodes' CPU samples (10 cells, 5,000 writes and 20,000 polls a second). Four alternating
pairs of runs took 13.0 to 14.8 CPU seconds without rules and 12.3 to 18.9 with them. Six more pairs, of four seconds each and in
mixed order, gave medians of 10.2 without and 9.1 with. The machine was too busy for those totals to show anything, so
the profile is the evidence.
