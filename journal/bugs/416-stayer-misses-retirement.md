# 416: a node that missed a move's record can't form a quorum with the new node

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
One node that stays was down, and the other failed just as the old node was retired. When the first came back, two nodes were up on intact disks and took no writes. `status` named the cure.

## Cause
A node without the record begins recovery, on the assumption that the new node can't have joined without it. The fix of bug 119 ended that.

## Fix
A full member stays one when it hears of a move whose record it lacks. A new node that joins one peer alone takes the absent one's recovery id from that peer, so a replaced machine can't pass for it.
The race below is closed by two facts. A machine that the witness accepts after the move needs the new node too. And if the new node has met another id than the witness's, it accepts neither.

## Test
The simulator's `node_that_missed_the_record_makes_a_quorum_with_the_new_one` was an expected failure. `machine_that_was_replaced_before_a_move_makes_no_quorum_with_the_new_node` fails if the new node takes no id from its witness. The model check covers neither.
None failed of 25,000 seeds with twice the moves, in which a new node waits only 2 ms for its second peer.

## Cost
One bit of the ballot. A node that restarts again before it has the record, or whose machine has rebooted, still needs both peers. **That is open,** and `so_it_does_if_its_machine_has_rebooted` is expected to fail.
After a reboot the node's disk may be an old copy, so it must recover, and that takes two full members. The returning third node ends the stop unaided.

## Attempts
Letting a full member stay one without the record ends the outage in that test, and passes the simulator's other moves. At first it was not kept, because the record is also what shows that the machine is the cell's present one.
A machine that was replaced under its name before the move, and wakes later, lacks the record too. A new node that joined one peer alone has never met the true machine, so it would believe the old one, and those two would be a second quorum.

A safe fix has the new node take the absent one's recovery id from its witness. That races with a replacement of the absent node during the two rounds, and the model check covers neither.

## A node that has only heard of the commit
`node_that_missed_the_record_makes_a_quorum_with_the_new_one` once failed in 5 of 1,000 seeds. A model traced that to a second open case. The node has the record, is cut off before the word of its commit, hears of the move from the operator, and is killed.
It starts with the roster's names in the order of the alphabet, since its committed log names no members. If the new name sorts into another position, two peers seem replaced, and it recovers.
`so_it_does_if_only_the_operator_has_told_it_of_the_commit` stages that as an expected failure, and the first test passes over it.
