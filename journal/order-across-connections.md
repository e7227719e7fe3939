# Keeping order when a write lies in a stalled link

## Problem
A write that left its node in time can lie in a switch or a hypervisor, and arrive after the next leader's writes. A script that holds one cable's packets for
100 to 900 ms put writes out of order in 6 trials of 6, and left the register stale. The log called them `forwarded`, with a short wait.

[The longer hold](deadline-as-lease.md#a-network-that-stalls) had guessed from a peer's past silences whether this one was a stall. It missed every first stall, and made
each failover on a busy machine five times as costly. A second fault had the same root: a successor knew only of writes *without* an outcome, so it wrote at once to a
device that had acknowledged a write and never read it.

## Options
| option | a pause or kill costs | a cut costs | order |
| --- | --- | --- | --- |
| Hold until the deadline (before 27f0bb6) | 5 ms | 5 ms | Broken by any stall |
| Hold longer after recent silences (36dc325) | 5 to 205 ms | the same | Broken in 6 of 6 |
| Always hold for `transit_max_ms` | 1 s | 1 s | Kept. Chosen |
| That, unless the silent node's kernel answers a probe | 5 ms | 1 s | Broken by a stall of the controller's path alone. It was the rule in 0.3.0 |
| Prove the old connection dead with a shared source address | 5 ms | 5 ms | Kept through any stall. Also built, for cells that have one |

The probe went to the silent machine, and so said nothing of the path to the controller. [Bug 31](bugs/031-order-without-a-source-address.md) has the other proofs that we looked for.
A leader that comes back ends its holds early, by saying what became of its writes.

## Details that weren't obvious
- **`in_doubt` now means "no longer in transit".** Our first plan was to log it at once and hold on it. But the lead returns to a restarted node within 600 ms, and it would
  have found a fresh doubt and shut the controller again. So a write stays `pending` until its hold ends, and the outcome ends everyone's hold.
- **A restarted appender** finds the write in its boot memo as being sent. It calls it in doubt only after `transit_max_ms`, since its old path may have stalled.
- **A stall of the controllers' path alone.** The appender knows, since its write went unacknowledged. It tells its peers so, and they hold the controller too.
  At first it told them when it reset the connection. Then the line learned to keep a fenced connection open, to find
  out whether a write came late, and that moved the word from 45 ms to a second. On a machine with a load of 74, a leader whose path had stalled was silent for a moment 300 ms later, and
  four writes were overtaken. It now tells them at the write's deadline.
- **Who appended a record** isn't in memory after a restart, since the term's first record is sealed. A node remembers instead which peer it saw lead each of the last eight terms.
- **A record stays in memory until it has an outcome.** Otherwise a write that a device sat on for a second was sealed and freed, and the successor didn't know which controller to hold.
- **Polls go on**, with one exception that we first got wrong. The simulator showed a poll passing its own connection's write that lay in a stall, in 2 of 2,000 seeds. We reasoned that the station hadn't
  been answered and so could assume nothing, and had the checker excuse it. An independent check then saw 47 such polls in 12 stalls, and pointed out what we had missed: the write is *confirmed* afterwards, so the
  station holds a confirmed write and a later read without it. Now the relay flags a poll that reads what an unresolved write of its connection changes, and that poll waits for the hold.

## A handshake that was asked for only once
With a source address, a real run once had a controller held for 1,064 ms, which is about `transit_max_ms` and a deadline. A new leader asks for one handshake when its holds have expired,
and it counts only if it began after that. But the old leader's word of its stall replaces the inherited hold, with an expiry that is about 10 ms later, since it allows for clock drift.
If that word came just around the handshake, the handshake didn't count and no other was asked for.

The window is narrow. Of 1,800 scripted runs with various delays, one hit it. The seeds could not have shown it, since no checker bounds a hold by less than `transit_max_ms`. Now any change
to a hold asks again. So does an election, since a follower's handshake ends no peer's hold; that case was found by reading. We considered keeping the earlier of the two expiries, which would
save the second handshake. It would make order depend on each estimate alone, for a gain of 10 ms in a rare case. The real run has no trace, so we can't show that this was its cause.
