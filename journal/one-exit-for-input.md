# One exit for a station's input

## The problem
The chain must log or count every write that reaches a node. Bugs 038, 448, 1800, 2020, 2240, 2242 and 2943 each mended one way in which a socket was dropped with bytes in it, and [4010](bugs/4010-acknowledged-writes-vanish.md) found a dozen more. Each way said "nothing is lost" unless somebody had thought of it.

## The rule
A socket leaves the table only by `Stations::close`, and a listener's queue only by being accepted into that table. Each first has the kernel take no more, and then reads to the end.

- **Ending an input loses nothing.** It only stops the session from handing requests on. The start of a frame stays, and `close` reads on from there. So no caller has to remember to count.
- **A connection that is refused enters the table first,** and is closed like any other.
- **A port is barred before it is emptied.** A socket filter keeps further handshakes from ending, and leaves the queue as it is. `shutdown` on a listener would reset that queue. Accepting until it is empty and then shutting it leaves a gap, which a pause makes as long as it likes (bug 2242).
- **The last reading tells the session nothing.** It only splits frames. The node's own end of file used to pass for the station's close, which started lots on mixed recipes (bug 4033).
- **A stop closes everything, sends its last packets, and only then keeps the rest on the disk.** A kept count takes the relay's next sequence. Any later record would take that too, and the chain would then seem to have the count.

## Who counts what a move has passed on
A parked connection's bytes go to both peers, and at most one opens them.

| option | result |
| --- | --- |
| Nobody counts, as before. | 36 of 4,300 seeds lost a request or more. |
| The next holder counts a parcel that it can't use, and the former one does if the address stays. It needs no new message. | 34 of 4,300 seeds still lost a write. |
| The former holder keeps a copy, and counts it unless the next one says `Adopted`. | None of 4,300. |

I built the second first, and expected it to leave only lost packets. But mostly there was no node that knew itself to be the heir: the address had moved twice in 10 ms, or its new holder was stopping too, or it was given up without a move. It was one more rule that says yes unless it has noticed a problem. The third is shorter, since no node has to split a parcel without its session.

Its price is that a lost `Adopted` has a write both logged and counted. A count only makes readers doubt a value, so that is the safe side. The checker allows it after a fault in the move, and needed that for no write in those seeds, and for two in 800 with lost packets.

A node of level 7 never says `Adopted`. Until its chain is at level 8, the former holder therefore counts only if the address stays, and 10 of 800 seeds with `--mixed` lose a write as 0.7.0 did. Counting there too would make every such move count writes that ran.

## What I left
- **Logging the unread writes in full.** They can be 100,000 in one socket, and the relay has room for 2,048 expired ones.
- **Keeping new listeners barred until their loop takes them.** That would cover a start that fails, but a station's SYN would be ignored and repeated only after a second, at every start.
- **Waiting for TLS handshakes at a stop.** Any host could then hold a stop up, and the bytes are no requests until the handshake has proved who sent them.
