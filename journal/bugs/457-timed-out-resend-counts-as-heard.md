# 457: A resend that had timed out counted as heard, so the next retry ran

## Found by
The simulator, in seed 810643722. A model traced it.

## How it showed
A node was lost with a write's answer. The station's resend was logged while the cell had no quorum, and timed out. That resend's node was then killed, the other two committed the record, and the station's next retry ran the command again.

## Cause
A node says that a resend's answer went unheard only when it sees the commit. It had already reported its reply, so its peers took the answer for given.

## Fix
A node that gives a request silence after a fault already tells its peers that the answer is owed. They now also apply that to a resend, and keep the answer for the next.

## Test
The simulator's `resend_that_timed_out_is_not_taken_for_heard_though_its_node_dies_before_the_commit` fails without the fix and passes with it, and so did the seed. It was not shown on real processes.

## Cost
One more index entry for each lost write that has been resent.

## Attempts
The first one worked. Searching the list for each such message would have needed no index, but a flood brings a thousand of them for a list of 32,768.
