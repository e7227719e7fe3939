# 3162: a kill resets a connection from the source address

## Found by
The model that fixed [bug 2942](2942-killed-leader-keeps-the-shared-port.md), as that fix's cost.

## How it showed
A kill of the leader ended a real jsmodbus server.

## Cause
The socket had a linger of zero, so that no unanswered FIN would keep the port from the node's next process.

## Fix
The kill sends a FIN, and [the next process takes the port back](../a-polite-client.md#a-kill-behind-a-source-address).

## Test
Three tests of kills in `kernel::closes`. One replaces that of bug 2942, which wanted no socket to be left. It now wants the next connection to succeed at its first try.

## Cost
Each start tries the kernel's call on two loopback connections.
