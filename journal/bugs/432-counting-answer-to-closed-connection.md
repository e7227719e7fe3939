# 432: a long-lived client's answer goes to a connection that it has closed

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A cut of the leader's cable to the controllers held an answer up for 0.9 s. The station had counted 300 ids, and had closed its connection by then. Its resend ran again, while that of a younger connection got the first answer.

## Cause
Such a client's answer was exempt from the check that its connection is still open. Its node only told the peers that the write was owed, which helps only if one of them has listed it, and no node had been lost.

## Fix
The exemption is gone.

## Test
The simulator's `resend_gets_the_answer_that_a_fault_kept_until_its_connection_had_closed` fails without the fix and passes with it. So does the finder's script.

## Cost
One system call for each answer that a fault has held up for 100 ms.

## Attempts
The first one worked.
