# 2062: a handshake from the source address stalled its event loop

## Found by
A model that measured the second connection on real processes.

## How it showed
In three of five runs, cells changed their leader just after a device had closed a connection, which ended the connections of all their drives. `status` showed the node as paused.

## Cause
Before each such handshake, the node has its firewall forget the last connection, by a netfilter socket that it then closed. `strace` showed that close taking 8 to 28 ms, in 11 of about 20 hang-ups. The peers suspect a node after 20 ms. The machine was overloaded, and other programs kept changing nftables, whose clean-up such a close probably waits for.

## Fix
Each thread keeps one socket.

## Test
`one_socket_takes_any_number_of_orders` shows that the socket is kept and goes on working. No test stages the stall itself.

## Cost
One open file for each event loop.

## Attempts
We first suspected the raw sockets, whose close takes 0.1 ms.
