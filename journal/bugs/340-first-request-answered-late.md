# 340: A connection's first request is answered late

## Found by
A model that had written none of the product, as it tried the clients on commit 29b0813.

## How it showed
A station without ids opened its connection with a write, and its node was paused for 900 ms. It took the late confirmation for that of its next write, which the device had refused.
A first poll under an id other than 0 did the same.

## Cause
Writes and polls each had their own test for a station without ids. Both took a first request for that of a station with ids, except for a poll under id 0.

## Fix
There is [one test](../late-answers.md). A station has ids only once it has changed its id.

## Test
The simulator's `first_request_of_a_connection_is_not_answered_late_whatever_its_id` fails without the fix and passes with it. The finder's script passes.
Two older tests expected a reply to a first write after a pause of 300 ms. One now polls first, and the other has pauses on both sides of the limit.
A second model read both, and found them as strict. At 300 ms an open connection's repeat is now held back, which is the cost below, and 270 ms still shows that an answered one runs.
It added that the repeat runs exactly when the station has heard the first answer.

## Cost
Any client loses the reply to a connection's first request if the gate has delayed that by 300 ms. Under an id other than 0 it is the deadline, if that is longer.
So a station with one such id needs a timeout that allows for the deadline.

## Attempts
A limit of 300 ms for all would cost a client that connects for each write its confirmation whenever a commit is slow, though the deadline allows for that.
Answering and then resetting the connection would serve both kinds of station on Linux. But other stacks discard unread data at a reset, and some clients never connect again.
