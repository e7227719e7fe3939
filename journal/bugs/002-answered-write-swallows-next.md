# One slow write made answered writes look unanswered

## Found by
A model that tested 49e09ef on real processes.

## How it showed
A station with a fixed id for each message added ten doses while another station's write was open. Its node was killed, and its next ten doses were confirmed and never ran.

## Cause
A node reported one mark for the whole cell, which a slow write held back. Even an exact report leaves a few milliseconds in which an answer has left and the peers haven't heard.

## Fix
Nodes report ranges of writes. A follower also has its leader clear an answer before it hands it over, so the leader knows which answers never left. [The design](../resends.md) has the rule.

## Test
`slow_write_leaves_no_answered_write_looking_unanswered` and `answer_that_left_just_before_a_loss_confirms_no_second_command`. The planted bugs `report-one-mark` and `answer-without-clearance` undo the two halves.

## Cost
A write through a follower is answered one round trip later, until its connection has counted 256 ids in a row. The controller gets it no later. The peer protocol changes.

## Attempts
Taking a client's ids as the only proof fails for one whose fixed ids are 1, 2 and 3. Sending the report just before the answer, with no reply, fails if that packet is lost.

The stricter checker then found two more ways, in 3 of 150,000 seeds. A node that had missed a sealed `resend` record gave a withheld answer a second time, so a leader now needs to have seen the log since.
And a leader's "never cleared" outlived its term, while the next leader cleared the answer and then forgot so. It now holds in later terms only if that leader saw the node's process end.
A broken connection passes for such an end, which matters only if the node then returns, is cleared, and all who heard so crash at once.
