# Handing over busy connections

## The problem
A node that stopped by plan read no more requests, answered those that it had, and passed only its idle connections on. In a flood no connection is idle, so all were closed.
A model's stress test measured what that cost a hall: 0.32 to 0.43% of the writes of five seconds, and an error for every station of that node. And addresses could never be spread out again, since each move would have cost the same.

## What moves
| option | verdict |
| --- | --- |
| Move a session with its open requests, and send their answers after it | Not built. The order of a connection's requests, and each write's receipt, would depend on two nodes, one of which is about to exit. |
| Stop reading, and move once all is answered | That was the old rule. One slow poll then ages every other station's write past its deadline. |
| **Hold each connection's new requests back for as long as they can bear, and move when all connections are quiet** | Chosen. A write is held for a fifth of the deadline, and a poll for two deadlines. After that the old node serves it, so waiting for a lull costs nothing but that delay. |

Held bytes are read into the session, and don't stay in the kernel. TCP keeps only the newest segment's timestamp, so a write behind a held poll would otherwise have been as old as the poll.

## The bytes in between
A station sends to the old node until it hears the announcement, which is a commit later. Those bytes are the hard part. These options were weighed, and the last was built.

| option | verdict |
| --- | --- |
| Drop them, and let the station repeat them | Linux takes 200 ms, and the repeat looks fresh. The write is lost or runs late. |
| Append them to the new socket with `TCP_REPAIR` | By then later segments wait out of order in that socket, and appending doesn't release them. |
| Capture the old node's packets, and send them on | Nothing is acknowledged that might be lost. But it needs a second socket and a filter for each connection, and its own way to date requests. |
| **Let the old kernel take them, send them over the peer link with their time, and inject them into the new kernel** | The new kernel puts them in order and discards what it already has. The price is that the old node has acknowledged bytes which the link may lose. The new node closes a connection with such a gap. |

The new node reads nothing until its stations have answered its ARP requests. A segment that acknowledged one of its replies would be discarded by the old kernel.

## Only one node may carry on
A parcel holds commands, so two nodes that opened it would run them twice. Each names its epoch, and only the holder of the very next epoch opens it.
Taking a parked connection back, when a move is called off, looked natural. But the old holder can't know that no move was committed, and its word may not reach the next. So it resets them once every parcel has expired, which is after 1.25 s.

## Measurements
A hall with both kinds of address ran in network namespaces, on nodes of two cores and builds without LTO. Each figure is the share of the writes of the 2.5 to 5 s after a stop.
Other work shared the host, and changed what two cores could carry from minute to minute. So the polls lost stand beside each row, as a measure of overload, and rows can be compared only loosely.

| version | load | writes lost | polls lost |
| --- | --- | --- | --- |
| Idle connections only | flood | 0.32%, 0.43% | 41 to 49% |
| Busy connections too | half a flood | none in 7 of 10 stops, and at most 0.033% | 1 to 18% |
| The same, before the fix of the timestamps | flood | 0.05 to 1.3% in 7 stops, and once 19% | 40 to 55% |
| With that fix, and two loops | flood | 0.31 to 0.76% in 4 stops | 2 to 9% |
| **And addresses up to 15 ms apart, each cell's ahead of its lead** | flood | none in 3 stops, then 0.004% and 0.96% | 0.5 to 2%, and 17% in the last |

At first all leads left at once and the addresses 2 ms apart, so a write that had waited for its address then met an election. We made the last row's two changes together, and don't know each one's gain.
No write in the runs that we examined found its station without a connection. We didn't trace the stop that lost 19%, beyond seeing that the survivors refused writes as overloaded, nor the one that lost 0.96%.
[Bug 1180](bugs/1180-a-stop-overloads-the-survivors.md) has later stops, which lost more. In a hall, the addresses were only 6 ms apart until its fix.
In [bug 1240](bugs/1240-a-queue-of-polls-leaves-a-stop-no-lull.md), a controller's standing queue left no lull at all.

## What we got wrong
- **The timestamp's lead of 2 s was not harmless.** It had served idle connections. With a reply in flight, the station's acknowledgement echoed the old clock, and the new kernel measured a round trip of 2.04 s.
  That slowed the probes, and 3 of 8 stops then dropped 100 to 250 writes as doubtful, 300 ms after the move. With a lead of the parcel's age and 30 ms, none of 10 did.
- **A node's firewall remembers.** A connection that came back to an earlier holder had numbers far outside what conntrack expected, and `ct state invalid drop` killed it. The node now deletes the entry first. [Bug 640](bugs/640-firewall-locks-source-address.md) is the same mistake at the other end of the gate.
- **A held request's age counted as a sign of overload** on the new node, though it had waited for no core.
- **The engine's word that no write is open comes too early.** The answer may still lie between the engine and the socket, and a node that had run out of patience closed such connections. It showed only on a machine with six times more work than cores.
- The simulator found four more within 100,000 seeds of getting its own handover: a station that closes its half just then, a gap that nothing filled, a reset that was passed on as a FIN, and a stop that never ended because the address came back.
- **The false receipt had three causes, and we stopped too soon twice.** A new holder that was still outranked reset the stations that it then adopted. That reset was passed on as a FIN. And a passed-on write seemed to have come after the move, so even a true reset counted as the station's own choice.

## Left alone
- A handshake that straddles the announcement ends in a reset, since its last segment reaches a kernel that hasn't seen the first.
- A connection that is in doubt is closed and not carried. Its proof would have to go along.
- Requests that reach the old node after parking all get the age of the first of them, so `waited_us` can be too high by the time of a commit.
- With `ct state invalid drop` on a node's *output* too, one injection was refused in a model's test, and that connection was closed. We haven't traced it.
