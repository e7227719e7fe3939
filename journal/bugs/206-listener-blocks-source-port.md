# 206: A station's port can shut out a controller for good

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
With a source address and stations' ports from 20001 up, one controller got no write and no poll on any node. `init` called the file sound. A hall of
168 controllers expects about two such clashes.

## Cause
A controller's writes come from a port between 16384 and 32767 that follows from its address. Linux refuses to bind that port if anything listens on
it for all addresses, even though the socket only connects.

## Fix
The socket is bound in TCP's repair mode, in which `inet_csk_get_port` skips the search for a conflict. The trial of a takeover does the same.
Segments find the connection by its four numbers, so the listener is undisturbed.

## Test
The case `listener_blocks_source_port` failed without the fix, and passes with it. The finder's script passes.

## Cost
Three more system calls for each connection from the source address. A source address on loopback, which needs no privilege, can still clash.

## Attempts
Refusing such a plant file would have stopped plants that run today, and would miss other software's ports. Choosing another port would depend on each
node's machine, and all leaders must use the same one.
