# 380: `release` cuts stations off under their writes

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
On a healthy cell, `qgate release` closed connections whose writes were at the controller. Those had run, and the stations' resends ran again. Some stayed `in_doubt`.

## Cause
A stop and a move waited for the answers in hand. A release took the ports and the lines away at once.

## Fix
A release now drains the cell as a move does, with no handover. The node ignores further requests, and waits until it has none in hand. From then on it sends its controllers nothing, since a peer that has yet to get the order may still relay a write.

## Test
`a_release_waits_for_the_answers_to_the_writes_in_flight` in `crates/qgate/tests/node/release_order.rs` was seen to fail without the fix. With four busy stations and 25 releases, 32 commands ran twice before it, and none after.
No test shows the last step of the fix, whose race is a few milliseconds wide and was found by reading.

## Cost
A release takes up to 3.5 s while a controller is slow to answer, and a node takes one order at a time. A write whose answer takes longer is still cut off, since the command must work in a bad night too.

## Attempts
The first fix also waited without a quorum, where nothing can end. Each release then took the whole time, and overlapping ones called the last sound node missed.
A node without a quorum now closes at once, which `releases_without_a_quorum_do_not_wait_for_notes_that_nobody_takes` shows.
It also went on sending queued writes for 2.1 s, and cut a slow one off. They are now dropped at once, which `a_release_starts_no_write_that_was_waiting` shows.
