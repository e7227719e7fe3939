# A late reply to one node passed on another's connection

## Found by
A model that tested 49e09ef.

## How it showed
A gateway gave each reply to its newest connection. After a kill, the new leader's first request had the id of the old one's open poll, and got its answer.

## Cause
Every line counted its transaction ids from zero.

## Fix
Each time that a node takes up a line, it starts from a hash of its clock's nanoseconds.

## Test
`a_new_leader_does_not_repeat_its_predecessor_s_ids`, in `device-io/tests/line/model/late_replies.rs`.

## Cost
None. An owed reply still meets a request with its id by a chance of 1 in 65,536.

## Attempts
None failed.
