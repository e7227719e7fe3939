# 315: A follower tells its peers of a reply before it sends it

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
A follower was killed 42 times under 12 stations that reuse their ids, and 3 retries ran twice. In 0.3.0 all such retries did, which is bug 91.

## Cause
So that such a station's next command isn't taken for a retry, a follower said at once that it was answering. That packet left earlier in the turn
than the answer. A kill in between made the reply count as given. A follower's request to have an answer cleared counted in the same way, a whole round trip before the answer.

## Fix
Only a node's report ends the silence for a repeat, and a node reports a reply only once that has left. After an answer under an opening id, a follower sends its report in the next turn.

## Test
`retry_is_not_run_at_whichever_step_its_follower_died_before_answering` kills the follower at every step. It was seen to fail before the fix. The finder's script was not run again.
`repeat_under_an_opening_id_runs_if_its_follower_died_just_after_answering` killed the follower in the very microsecond of its answer. No rule can pass both that and the new test, since the peers see the same in both. It now waits 0.1 ms.
A second model read that change. The 0.1 ms is the cost below, and the test demands all that it did after that.

## Cost
If a node is lost between an answer and its report, an identical new command gets silence for 10 s. That gap is one turn for a follower's opening id, and otherwise up to a beat.

## Attempts
Hurrying the report after every cleared answer too would cost two packets for each such write. It also lost a poll in one scripted stall of two disks, which was not traced, so it was left out.
