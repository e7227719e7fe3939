# 482: a retry in a pipeline runs, gets no answer, and runs again

## Found by
A model that ran a pipelining station through a pause of its node, on real nodes.

## How it showed
A station counted its ids, kept 16 writes open, and tried each again after 250 ms. After one pause, its retries ran and got silence, so it sent them once more. Release 0.3.0 answers them.

## Cause
Only a frame that directly followed its original counted as a retry. Any other looked like a reused id in a pipeline that goes by order, whose replies are kept back. The write was forwarded all the same.

## Fix
A frame with the bytes of the last unanswered request under its id is a retry, wherever it stands.

## Test
The case `pipelined_retry_gets_no_answer` fails without the fix and passes with it. `a_retry_in_a_pipeline_is_answered` covers the rule.

## Cost
None.
