# 560: two followers vouch for a chain that lacks a forwarded write

## Found by
`readers_under_faults` failed once on a busy machine. A model then found this cause by reading, and staged it.

## How it showed
A write was confirmed, and its leader stopped answering. `log --plant` lacked that write, gave no note and exited with 0, in 5 of 5 tries. Release 0.4.0 does the same.
The one failure left no trace beyond that symptom, so we can't be sure that it had this cause.

## Cause
A reader took the greater `committed` of two followers for the length of the chain. But the leader forwards a write before its followers hear that it is committed, and they count as a quorum until they suspect it.

## Fix
Followers vouch only once their `committed` has reached the end of their logs, as those were when first asked. Otherwise the reader asks again after 200 ms, and then notes that no quorum could confirm the answer.
A leader vouches only if no other node has seen a later term. The export, the feed and the witness share the rule.

## Test
`followers_vouch_for_short_chain` in `tools/faults/cases` showed the fault before the fix, and passes now. `neither_followers_nor_a_deposed_leader_vouch_for_less_than_a_log_holds` has the rule.

## Cost
A reader that can't reach a busy cell's leader waits 200 ms more.

## Attempts
Demanding the followers' whole logs would need no second question. But their ends may never commit, and the reader would then blame a sound copy.
