# After a cut link, new commands got old answers

## Found by
A model that tested 49e09ef on real processes.

## How it showed
The link between the two followers was cut for 2 s. A station whose ids come round at 256 then opened new connections, and each first command was confirmed from the log and never ran.

## Cause
A node that merely could not hear a peer listed all of that peer's writes as unreported, and told the others. Nothing took an entry back, and being listed was enough for a confirmation.

## Fix
Being listed now only keeps a repeat from running. A confirmation needs the word of the leader that logged the write, or of the write's own node. A write that entered the log after the supposed loss leaves the list when its report comes, and a node that hears its writer ignores it. [The design](../resends.md) has the rule.

## Test
`cut_link_between_the_followers_makes_no_new_command_a_resend`. The simulator's random runs have stations that reuse their ids, and `OnlyResendsAbsorbed` fails if one run confirms two commands, whatever the faults.

## Cost
While the link is cut, such a command waits about 25 ms on the node that can't hear. The repeat of a write that was under way at the cut gets silence for a minute.

## Attempts
We first meant every report to remove its entry. But a node that wakes from a pause reports an answer that its station no longer waits for, and the resend would then have run.
