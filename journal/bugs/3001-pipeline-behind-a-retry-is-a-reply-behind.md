# 3001: a pipeline that first showed itself behind a retry was a reply behind

## Found by
The simulator's `TrueConfirmations`, at seed 3121381 of `--keep` on commit 9187eef8. No connection was taken over in it.

## How it showed
A station that pipelines under one id took the answer to one poll for that of another.

## Cause
This is from the trace and the code, and a test of the session alone then showed it. Lost packets had delivered the station's first polls one at a time, so it had never been seen to have two open. The controller ignored one. An equal poll came 200 ms later and passed for its retry, so the two got one reply.
The next request came in the same segment, and was taken for an ordinary pipeline. The session did note that merged tries can leave a station behind, but only once their reply had left.

The promises assume that a station without ids waits for each reply, so none was broken.

## Fix
A request behind an open one that has several tries now ends the connection. The open one still gets its answer, which is true of either try.

## Test
`nor_does_one_that_shows_itself_while_a_retry_is_open`
