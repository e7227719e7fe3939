# 1396: a planned move loses the writes of distant stations, and of new UDP ones

## Found by
A model that had written none of the product, on the released program.

## How it showed
At a round trip of 600 ms, each stop dropped writes as `late`. UDP stations with a new port for each request lost 10 to 15 of 1,450.

## Cause
An adopted socket has no round trip, so its first answer is allowed 300 ms. A newcomer was parked with its datagram unread, which a UDP session refuses.

## Fix
A connection's bytes are now read before it is parked. The tester's script then lost 0 of 1,739. The distant station's loss is open.

## Test
The case `planned_stop_drops_distant_writes` is expected to show its fault. The UDP part rests on the tester's script.

## Cost
One more read of each connection in a move.

## Attempts
The case showed more than drops: with the whole delay on one side, some connections ended too.

A model that tried the fix for UDP saw new stations move along. An established one still lost 8 writes in about 140 stops on a busy machine, against 1 in about 90 on 0.5.0. The first script also lost 5 of 1,421 once, under a load of about 100. Neither is traced.
Six more runs with four times the writes, under a load of about 50, lost none of 28,945.

The cause above was wrong about the round trip, which does move along. The tester's stations, behind a router, now lose nothing. The project's case has them on the nodes' own network, so by reading, the news of a move takes 600 ms to reach them, and the former holder waits for 250.
