# 464: a planned stop closes a floating address's connection without a slow write's answer

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
The leader held a floating address, and was stopped under a write of 0.1 s or more. It waited for the answer, and then closed the connection without sending it. The station's retry ran again.

## Cause
After a change of leader, an answer that is 100 ms old is sent only if its connection is open. The leaving node had itself stopped reading that connection, so it counted as closed.

## Fix
While a node still holds an address that it is handing over, a connection counts as open if its station has neither closed it nor sent anything more.

## Test
The fault case `planned_stop_withholds_answer` fails without the fix. The finder's script passes.

## Cost
None. An answer is still withheld if no peer could take the address, or if its station has sent another request.

## Attempts
We did not go by the kernel's state alone. A node that has lost an address has ended its connections too, and their answers would reach nobody.
