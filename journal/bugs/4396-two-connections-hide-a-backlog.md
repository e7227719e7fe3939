# 4396: a backlog runs late if its station writes to two connections in turn

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
One thread of a Linux station wrote to two connections, faster than 128 kbit/s carries. About 300 writes ran that it had given up, the oldest after 3.5 s.

## Cause
Probably Linux joins at most 17 fragments in a segment, and such writes don't lie side by side in its memory. The segments would then be short, like a healthy pipeline's. No capture has confirmed that.

## Fix
It is open.

## Tests
`two_connections_hide_a_backlog` is expected to fail.
