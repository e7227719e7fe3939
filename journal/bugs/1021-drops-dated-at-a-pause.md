# 1021: writes were dated before they were sent

## Found by
[The check of 0.5.0](../check-of-0.5.0.md), which compares each record's time with its station's.

## How it showed
A node was paused for 1.5 s while 5% of the stations' packets were lost. A pipelining station lost one packet as the pause began, and sent 13 more writes behind it.
All were rightly dropped as `late`. But each was dated at the start of the pause, up to 1.3 s before it was sent, so a search by time could miss it.
That happened on one connection in five rounds of 9.3 million writes.

## Cause
The loop reads the clock once for a turn. If a socket had been empty within 2 ms of that, a stamp over 2 ms later was taken for a step of the wall clock, and the read got the turn's time.
But the stamp is also that late when the node is held up between the clock and the socket. A shorter stall misdated forwarded writes in the same way, by less than their deadline.

## Fix
Such a read now takes the path of a late one, which reads the clocks again and can tell a step from a pause. Its deadline still runs from when the socket was empty, so no write gains time.

## Test
`a_request_that_came_during_a_pause_in_the_turn_is_not_dated_by_the_turn` uses a real socket, and fails without the fix. On three real nodes, with a station that pipelines a write each millisecond and loses no packet:

| fault | records dated before their send | with the fix |
| --- | --- | --- |
| 450 pauses of 100 ms, by `SIGSTOP` | 82 of 94,026, all in one pause, by up to 100 ms | Too rare to tell |
| `strace` holds one `recvmsg` in 100 back for 20 ms | 373 of 6,554, by up to 23 ms. Of those, 342 were forwarded | 0 of 6,534 |
| The same for 300 ms | 169 of 3,296, by up to 211 ms | 0 of 5,694 |

No write ran late under `strace`, with or without the fix.

## Cost
A read in a turn that has already taken 2 ms reads the clocks again, if its bytes are that new.

## Attempts
We first blamed the lost packet, and supposed that bytes which the kernel keeps out of order have no stamp. Linux 6.1 says otherwise: `tcp_ofo_queue` appends them in the stream's order, and `tcp_try_coalesce` keeps the stamp of the later bytes.
So a read's stamp is that of the last bytes that were sent, and can't precede the sending of any. In 24 pauses of 1.5 s that each began with a lost packet, all 846 records were sound before the fix.
