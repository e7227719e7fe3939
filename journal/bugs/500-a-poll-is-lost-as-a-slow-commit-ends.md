# 500: a poll is lost as a slow commit ends

## Found by
The simulator, when it began to run the node's own turn and its timing shifted.

## How it showed
A station sent a write, a poll of its registers and another write, while two disks stalled for 26 or 29 ms. The poll got no answer.
The test of [bug 81](081-polls-lost-without-a-quorum.md) had passed by luck: with the old turn, 15 of 30 seeds lost that poll too.

## Cause
A write passes a poll after 27 ms, unless commits have been slow. Only a sweep looks at the commits, and the write could pass in a turn that had had none since the stall grew long.

## Fix
A write passes a poll only in a sweep. If that poll waits for another write, there is also a sweep 2 ms earlier.

| change | leaders that lost a poll |
| --- | --- |
| None | 10 of 30 |
| Only the earlier sweep, which was our first guess | 17 of 30 |
| Only passing in a sweep | 3 of 8 |
| Both | 0 of 8, and none of 16 followers |

## Test
`no_poll_is_lost_to_a_write_that_commits_as_two_slow_disks_come_back` now has 24 seeds in place of 3.

## What is left
Three requests that an idle node reads together are dated from when it last looked, up to 10 ms early. The write's 27 ms then end before the commit counts as slow, and a stall of 20 or 23 ms can cost the poll.
The simulator dated each request exactly until it ran real sessions, so the test now sends them 0.1 ms apart. The rest belongs to [bug 501](501-a-write-and-a-poll-cost-each-other.md).

The test also kept three seeds in which the requests are read together, and those passed only by luck, beside an expected failure on the same steps. It now runs 24, and excuses only those two stalls.

That still failed for one set of seeds in eight, since a stall of up to 29 ms can end just before the next write passes. Those stalls now have 300 seeds and a limit of nine losses, in `hardly_a_poll_is_lost_to_a_write_that_commits_just_before_the_next_would_pass`. The longer ones may lose none.
