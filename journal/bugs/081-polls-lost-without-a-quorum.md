# 81: polls are lost without a quorum, and beside another host's flood

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
1. With two slow disks, over half of the read-backs between two writes got no answer.
2. A follower lost the read-back that was sent just as its quorum went.
3. One host's flood of a hung controller cost another host a quarter of its polls of a healthy one.

## Cause
1. A write gave up its connection's earlier polls of its registers after 27 ms, in case it was forwarded. It was then dropped. A rule spared such polls once the node had noticed that it had no quorum, but that takes four deadlines.
2. The read-back had to wait until its write had timed out, and timed out itself at the same moment.
3. A cell's room for 8,192 requests went to whoever came first.

## Fix
1. A write passes such a poll without giving it up. The poll is given up only if the write may have run. If the write is dropped, the poll goes ahead of the next one.
2. A poll now has [two timeouts](112-polls-share-one-timeout.md).
3. Once that room is full, only a connection that has more than an even share of it is refused.

A read-back of a write whose fate is unknown still waits for `timeout_ms` or `transit_max_ms`, and so do its connection's later polls. Any sooner answer might be undone by that write.
In a simulated flood of 21 cells with two nodes killed, paused or cut off, the last node answered every poll. For the first second, 2 to 28% of them took over 250 ms, and none afterwards.

## Test
The simulator's `no_poll_is_lost_to_a_write_that_two_slow_disks_keep_from_committing`, and the tests of `order.rs` for a dropped write, a write that is never answered, and a flood.
`slow_disks_lose_polls` in `tools/faults/cases` shows what is left, and is expected to fail.

## Cost
The room for polls is no longer one fixed number. It grows with the logarithm of the number of connections that flood.

## Attempts
Our first rule spared a poll for good once a write had passed it in vain. If that poll waited for a write of unknown fate, it would have cost its station a second of writes.

On the last code, the script with two slow disks lost 1.4 and 1.7% of its polls in two runs on a busy machine, against its limit of 1%. So that part is still open.
Most of the lost polls were sent as a disk came back. The likely cause is a write that passes a poll of its registers and then does commit, which gives that poll up. Never passing such a poll would drop the write in its place, and was not tried.
