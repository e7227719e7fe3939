# 339: Exception 10 is sent for a write that its station has given up

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
With `on_drop = "exception"`, a node woke after 900 ms and refused a write. Its station, which had no ids, took that for the reply to its next write, which ran. So it went in 4 of 4 tries.

## Cause
Only answers were judged by [the rule](../late-answers.md).

## Fix
Every reply is: the refusals of the engine and of the node, and the answer to a resend. A write that is dropped behind a busy device has that device's time excused.

## Test
The simulator's `refusal_is_kept_back_like_an_answer` fails without the fix and passes with it. The finder's script passes.
`write_that_a_slow_device_kept_waiting_is_refused_aloud` guards the other side.

## Cost
With a deadline of over 330 ms, such a station gets silence for a write that waited it out for a quorum or a hold.

## Attempts
The first one worked.
