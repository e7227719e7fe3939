# 275: old answers to probes end the doubt after a stall that keeps frames

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A station's slow uplink held its frames for 1.5 s. The command that it had given up on then undid a newer one.

## Cause
Any bare segment passed for the answer to the latest probe. Old answers lay in the queue ahead of the command, and cleared the connection just before it came.

## Fix
After a silence, the answers of the first 300 ms prove nothing.

## Test
`the_first_answers_after_a_silence_prove_nothing` in `qgate-backlog`, which was not run on the old code. The first script was seen to fail before the fix and to pass after it. `stalled_link_runs_abandoned` in `tools/faults/cases` stages the same.

## Cost
After a cut, writes on the older connections are dropped for 300 ms more. A link that takes longer than that to drain can still deliver an abandoned command.

## Attempts
Nothing that the kernel reports ties an answer to its probe. Counting answers fails once one is lost.
