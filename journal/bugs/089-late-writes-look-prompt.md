# 89: writes reach controllers late, and the log shows most as prompt

## Found by
The simulated plant's checker, on 105 busy nodes. A model that had written none of the product listed it from the reports.

## How it showed
Of 27 million writes, 17,562 reached their controller over 50 ms after they were sent, nearly all of them having left their node in time. The log marked 1,082.

## Cause
A write may leave 5 ms before its deadline, and a stall after that can't be recalled. It was marked only if a ping went unanswered too, which takes over 30 ms, since a missing acknowledgement may be the device's habit.

## Fix
A write no longer looks prompt on no evidence. Unless its acknowledgement or answer came by the deadline, it gets a `late` record if a stall was seen, and otherwise a `maybe_late` record with a bound.
The kernel times the acknowledgement, by `tcpi_busy_time`, so a paused or busy sender knows as much as a running one. One that took longer than TCP allows a device shows a stall.

For a device that mostly answers writes within 4 ms, the line now pings as soon as a write is unacknowledged near its cutoff.
The write is marked if it is still missing after its deadline, and that ping has had no answer for 4 ms.
The 105 nodes were not run again.

At first the mark waited in its sender's memory, while the outcome went to the peers and into the boot memo. A crash then left the write `forwarded` and unmarked.
The mark now goes wherever the outcome goes, and whichever leader logs the outcome appends the mark first.

No gate can keep the network from delaying a write.

## Test
The simulator's `write_that_a_short_stall_makes_late_at_a_quick_device_is_marked`. `write_that_nothing_shows_to_be_in_time_does_not_look_prompt` covers a slow device and a paused sender,
and the checker now wants one of the two marks on every forwarded write that arrived late. It no longer excuses a sender that crashed. `late_write_does_not_look_prompt_if_its_sender_is_lost_before_the_mark_is_committed` fails without the last fix and passes with it.
The fault case `late_write_looks_prompt` showed the fault, and passes now.
Its control often ends with the write `in_doubt` and so with no verdict, as it does on 49e09ef.

## Cost
One `getsockopt` for each send that has a write, which was not measured. One more record and event for each write that is acknowledged after its deadline, which can be every write to a slow device.
One more byte in each outcome between nodes. The boot memo keeps 24 bytes of a marked write's answer, where it keeps 32 of any other.
A few more pings. A quick device that ignores them gets a false mark if it is busy at a write's deadline, where it took a longer delay before.

## Attempts
- **No ping.** We first marked any write that a quick device hadn't acknowledged by its deadline. That marked 13 of 14 late writes in simulated stalls, against none of 19 before.
  But it also marked all 36 timely writes to a device that was busy for 30 ms and delayed its acknowledgement, which undid the fix of bug 43.
- **A margin that follows the path.** We stopped sending sooner by the longest recent answer time of a quick device. In the same simulated stalls at two rates, late writes went from 24 to 22, and lost writes doubled.
  The last stall says little about the next, so we took it out.
- **The controller's TCP timestamps** were not built. A socket doesn't give them out, so they need a packet filter on the way in. And they date the acknowledgement's departure, not the write's arrival.
  They would remove marks for a stall of the way back, but add none for a device that delays its acknowledgements.
- **The kernel's time of the last answer** would serve a sender that was paused. It can't tell a stalled path from a stalled device whose kernel acknowledged in time, so its marks could be false. It was not built.
- **`SOF_TIMESTAMPING_TX_ACK`** dates each acknowledgement exactly. It was not built, since its queue must be emptied after each write, and `tcpi_busy_time` says the same to within a tick.
- **Keeping the outcome back until the mark is committed** was not built. It would put a flush into every answer of a slow device, and turn a known outcome into a doubt at each crash.
