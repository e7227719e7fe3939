# 369: A repeat behind a command that could not be screened is answered

## Found by
The seeded simulator, in seed 11380. A model traced it.

## How it showed
A frame got a lost write's answer, though its connection had carried a new command. Seed 11402 of an earlier build had the same finding, and was not traced.

## Cause
The new command came while its node had no leader, so the node went on expecting resends. It later saw that the command was new, but kept expecting them. When the leader dropped the repeat, the node noted it as a resend that may be tried again.

## Fix
A node that finds such a command expects no further resends on that connection.

Another seed had a frame dropped as `duplicate` with no fault at all, as in seed 100722. A write that came before its node had the cell passed for one whose leader was lost. That now needs a real loss.

## Test
`repeat_behind_a_new_command_that_could_not_be_screened_gets_no_answer_on_any_try` was seen to fail before the fix. The second part has only the random seeds.

## Cost
None.

## Attempts
The first one worked.
