# 2805: a moved controller's old connections take its slots

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
Writes stopped for 36 s after the cut-over of a controller with one connection, against 0.7 s for replugging its cable.

## Cause
Nothing on the isolated network answered its keepalives, and its station's segments ended at the gate.

## Fix
For ten minutes after it has seen a controller move, the holder resets each old connection on which it hears either end. The first write then came after 1.2 s.

Answering the keepalives alone would have taken 6 s there, and for ever on a device that sends none. Passing on the stations' segments alone misses one that has given up in silence. Doing either at all times would copy every packet to the thread that speaks ARP.
A controller that keeps its station's hardware address, and whose station has given up, is still not heard.

## Test
The case `moved_controller_keeps_old_connections`.
