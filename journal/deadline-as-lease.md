# The deadline is the lease, and the appender is the only sender

## Problem
A Modbus controller checks no term. A paused leader can wake and send after a new leader has, which
would break chain order. None of the replicated logs that we read fences a device outside its log.

## Options
1. **A leader lease.** The new leader waits out the old one's. That stops every controller of the cell
   for the lease, on each election, true or false.
2. **The design's rule.** A leader sends only what it appended in its own term, and drops its queue when
   deposed. The new leader holds a controller until each inherited write to it is over. A planned
   handover has to settle all its writes first, so one slow controller stops the whole cell meanwhile.
3. **The appender sends, whoever leads.** As 2, but a deposed leader still sends the writes that it
   appended, once it sees those very records committed.

## Choice
3. It's as safe as 2: whatever the old leader may send is committed, so it's in the new leader's log,
which holds that controller until it's answered, dropped or expired. It makes a handover trivial. The
leader stops appending, the successor stands once it has the log, and nobody waits for a slow device
except that device's own next write. A false election costs nothing either.

## Consequences that we didn't expect
- A write that expires before its record commits can't be reported to its station as dropped yet. The
  record may be replaced, and the same write forwarded by the next leader, whose bound on the deadline is
  looser. So a station's node hears of a drop only after the commit.
- A truncated record can come back under a still later leader. Its appender keeps "dropped" for it, by
  index and hash, in case it does.
- Polls have to keep their place among the writes of their connection across a change of leader. A poll
  that is offered again after a later write of its connection was logged is given up, and one that
  follows a write waits for the hold.
- A new leader that connects at once can evict the old one from a device that takes one connection. While
  all three nodes are present, it connects to a held controller only when the hold ends.
- `in_doubt` is written 400 ms after expiry rather than at it. A leader that paused for 300 ms, or whose
  process restarted, has told the truth by then, and the chain never shows the doubt.

## The memo vouches per cell
An early sketch kept "recovered" as a flag in each cell's ballot. A cell that left the plant file for one
boot and came back in the next would have been vouched for without recovering. The ballot now holds the
boot's random number instead, and the store hands out the same number only while the memo vouches.

## A distant controller
The last 5 ms of the deadline were left for the wire, and the manual told users of slower networks to lower the deadline themselves. On the first
run of the whole plant, overloaded controllers' writes left at 44 ms, which showed how often a default can lean on that margin. A controller
behind a radio link would get late writes on a healthy day.

| measure of the way | verdict, by reasoning |
| --- | --- |
| The quickest answer, or TCP's smoothed round trip | Includes the device's service time, so slow devices on a fast network would lose writes for nothing |
| The handshake alone | One sample, which includes ARP and any stall |
| TCP's least round trip, over the connection's life | Chosen. It starts with the handshake, and only falls. |

The wire gets a whole round trip, but at most half the deadline: after one slow handshake, writes must still flow to correct it. Under 5 ms nothing
changes, and the kernel is asked once a connection. It does nothing against a network that stalls now and then, which is what made most of that plant's late writes.

## A network that stalls
The hold ended 5 ms after an inherited write's deadline, on the assumption that the wire takes no longer. On 305 virtual machines, 20 writes lay in a stalled machine for
60 to 125 ms after the fence, and arrived behind the next leader's. A late write is beyond our reach, but one that undoes a later command isn't.

| option | verdict |
| --- | --- |
| Leave it as a stated assumption | The default would give a wrong answer on ordinary virtual machines |
| Always hold 200 ms longer | Every failover would cost those controllers five times as much, also on a sound network. Not built |
| Hold longer if a peer was silent for 20 to 200 ms in the last minute | Chosen (27f0bb6). Such machines stall again and again, so the evidence is usually there |
| Hold longer only if a peer's packet was delayed on its way, by the sender's stamp | It would ignore a process that merely paused. But it would also miss stalls that catch no packet, and we could no longer test it on those machines. Not built |

The next run of the plant had no write out of order. Nor had the first, without the fix, so the firmer evidence is the simulator's script, which shows only that the hold is made.

We expected the longer hold to be rare, and were wrong: a process that pauses looks the same as a network that stalls.

| where | before | with the longer hold |
| --- | --- | --- |
| 60 clean faults of 300 ms: the leader's pause, kill or cut, median writes lost | 9 to 12 | 9 to 12 |
| 1,026 mixed faults on 20 cores: the same, median and worst | 8 to 11, and 107 to 218 | 16 to 24, and 338 to 2,364 |
| Black box, outages over its limit of 100 ms in 40 faults | 0, on separate machines | 15 on a starved machine. In the last two checks, 2 and 4, after a pause of 40 ms |

Other changes lie between those columns too. We kept it, and left that check failing: it costs time, and what it prevents is a wrong answer. The fourth option is the one to try next.

That design is gone. [order-across-connections.md](order-across-connections.md) has its successor.
