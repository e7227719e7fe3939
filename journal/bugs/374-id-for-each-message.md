# 374: A station with an id for each message gets an old write's confirmation

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
The station used id 1 for its poll and id 2 for its write. It gave up on one of each during a pause, and took the first write's confirmation for that of a second, which was dropped.

## Cause
Only the newest id was remembered. So no repeat was seen, and the step from 1 to 2 passed for counting.

## Fix
A connection remembers its last 16 different ids, and a repeat of any gives up the earlier requests under it, even while it lies unread.
A request comes under [the rule for late replies](../late-answers.md) if its id or the one before it had been used.

## Test
The simulator's `station_with_an_id_for_each_message_gets_no_late_answer` fails without the fix and passes with it. The finder's script passes.
The unit tests of `repeats.rs` have the ids.

## Cost
Under a kilobyte for each connection, and a search of 16 ids for each request and reply. A client that takes its ids from a small pool loses the replies that the gate has delayed by 300 ms,
and so does a counting client's request that follows a retry. A station that goes round more than 16 ids passes for one that counts.

## Attempts
Taking a connection for one without ids for good would catch every client that has once retried, or that draws its ids at random.
