# 3280: a write waits for a poll that waits for a packet

## Found by
CI, in which `slow_disks_lose_polls` once lost a poll that no stall excused. A model traced it by reading the code.

## How it showed
In the simulator, a follower's station sent a write, a poll and another write together. In 45% of such bursts the second write was answered about 1.3 ms later than it need have been.

## Cause
A relayed poll and its answer [each wait up to 2 ms](../loops-share-a-thread.md#the-rules) for a packet that leaves anyway. They did so even if a write waited behind them.
After a commit that takes 22 ms, such a poll has only 4.5 ms before [that write passes it](081-polls-lost-without-a-quorum.md), and the two waits could use nearly all of that.
We infer that this is what CI met, and couldn't stage that very loss. [Bug 501](501-a-write-and-a-poll-cost-each-other.md) can lose the same poll.

## Fix
A poll that is released with a write behind it says so, and both it and its answer leave at once.

## Test
The simulator's `a_relayed_poll_between_two_writes_waits_for_no_other_packet`. The slowest burst took 4.7 ms before, and 3.2 after.

## Attempts
Our first test stalled two disks for 18 to 24 ms and counted lost polls. It passed without the fix, since its leader had too few busy connections to wait at all.
