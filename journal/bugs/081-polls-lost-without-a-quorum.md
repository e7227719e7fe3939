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
   And no write passes a poll while one of the node's writes has waited 22 ms for its commit. Once that is over, the polls get as long again as it was late by, up to the cutoff.
2. A poll now has [two timeouts](112-polls-share-one-timeout.md).
3. Once that room is full, only a connection that has more than an even share of it is refused.

A read-back of a write whose fate is unknown still waits for `timeout_ms` or `transit_max_ms`, and so do its connection's later polls. Any sooner answer might be undone by that write.
In a simulated flood of 21 cells with two nodes killed, paused or cut off, the last node answered every poll. For the first second, 2 to 28% of them took over 250 ms, and none afterwards.

## Test
The simulator's `no_poll_is_lost_to_a_write_that_two_slow_disks_keep_from_committing`, and the tests of `order.rs` for a dropped write, a write that is never answered, and a flood.
The simulator's `no_poll_is_lost_to_a_write_that_commits_as_two_slow_disks_come_back` tries stalls of 20 to 450 ms, and was seen to fail before the last rule and to pass with it.
`slow_disks_lose_polls` in `tools/faults/cases` stages the same on real disks.
It excuses a loss within a stall that another connection's polls show. A second model found that those polls go through the nodes too, so a node that stopped serving polls excused itself. With that planted, the case passed though 395 polls were lost.
The case now excuses at most 50 of its 500 polls, where a crowded machine lost up to 11, and it catches that bug. The program from before the last rule failed it in 2 of 3 runs, so the simulator's test is the one to rely on.

## Cost
The room for polls is no longer one fixed number. It grows with the logarithm of the number of connections that flood.
A write behind a poll of its registers can be dropped as the disks come back, where it used to cost that poll its answer.

## Attempts
Our first rule spared a poll for good once a write had passed it in vain. If that poll waited for a write of unknown fate, it would have cost its station a second of writes.

With only the first rule, the script with two slow disks still lost 1.4 and 1.7% of its polls. They were sent as a disk came back. A write had passed a poll that waited for an uncommitted write, and then both writes committed.
Never passing a poll that waits for a write was set aside again, since it would cost writes at a slow controller. So was sparing such a poll for good: a follower hears of a commit up to 20 ms late, and would take that for a stall.
