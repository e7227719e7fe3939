# 139: a node that starts on a partly blocked network takes another host's address

## Found by
A model that was asked to break the first fixes of addresses and names, and had written none of them.

## How it showed
Another device had the cell's floating address. Either one node started on a port that passed broadcasts to it and
nothing from it, or all three started while their switch's uplink was blocked. About 460 of the device's writes then
went to the cell's controller.

## Cause
The fix of bug 17 took any overheard packet for proof that a probe would reach everybody.

## Fix
The first case is fixed: a node needs an answer to a probe of its own. Overheard hosts serve as witnesses, and nodes
answer each other's first probes.
The second is open. The nodes answer each other, take the address, and then treat its owner as a rival that came later.

## Test
`a_node_that_hears_and_is_not_heard_takes_no_address` and `nodes_with_no_witness_answer_each_other` in
`speakers/tests.rs`. `blocked_uplink_takes_used_address` in `tools/faults/cases` is expected to fail.

## Cost
Up to two more ARP packets a second for each peer, until some node holds the address.

## Attempts
No probe can find a host behind a blocked link, so the cure has to come afterwards. I sketched a probation, in which a
new holder keeps probing and gives the address back to a host that answers. Only the holder would hear that answer, so
each of its peers would take the address in turn. And a rival that really did come later would shut a cell in its first
minute. It has not been built.
