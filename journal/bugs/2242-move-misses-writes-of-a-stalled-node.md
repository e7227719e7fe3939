# 2242: A node that stalled in a move left writes neither logged nor counted

## Found by
A model that tested the fix of [bug 2240](2240-move-loses-its-last-writes.md), on real processes.

## How it showed
Four stations flooded a node of an overloaded machine while a move took the cell off it. In 4 of 82 runs, the chain lacked 16 to 161 writes that the node's TCP had acknowledged. None reached a controller.

## Cause
There were two.
- The node counted the unread writes of a connection, and then closed it. If it stalled in between, its kernel acknowledged more. With each `close` delayed by 100 ms under `strace`, three runs lacked 492 to 717. A delay of 30 ms showed nothing, probably since Linux delays its acknowledgements by 40 ms.
- A node that stalled for seconds heard of the move only when it was over. It had never begun to leave, and so did not keep its last writes and counts. Two starved runs lacked 25 and 95,088.

## Fix
The node shuts the socket down, after which Linux answers further bytes with a reset, and then counts again. That follows the verdicts on its answers, since the FIN would count as an unacknowledged byte.
And every cell that is removed keeps the rest, whether or not it was being left.

## Test
`writes_that_come_while_a_connection_is_being_closed_are_counted` and `count_is_kept_by_a_node_that_was_never_asked_to_leave`.

## Cost
Two more system calls when the node closes a live connection.

## The rest, fixed later
A connection that had to end with a reset, or with TLS's `close_notify`, was at first not shut down, so its count could still miss what came during such a stall.
A TLS connection now sends its `close_notify` and is then shut down like a plain one. One that is to be reset gets a socket filter that keeps nothing, so the kernel acknowledges no more and sends no FIN.
`a_socket_that_is_shut_down_for_a_reset_takes_no_more_bytes_and_sends_no_fin` tests the filter. No test stalls a node as it closes a TLS connection.
