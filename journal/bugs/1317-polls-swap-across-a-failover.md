# 1317: two polls swapped their readings

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
Across a change of leader, a station's first and second poll read 303 and 302.

## Cause
A poll that had come alone could take the old leader's answer, which may be newer than what the new leader has read for a later poll.

## Fix
It takes that answer only while no later poll of its connection has gone down any route.

## Test
The first script now reads 301 and 302. The project's test is `a_former_route_s_answer_is_taken_only_until_a_later_poll_has_gone`.

## Cost
Such a poll waits for the new leader's answer.

## Attempts
None failed.
