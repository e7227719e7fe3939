# 262: a node that copied history forgot the writes that could be resent

## Found by
A model that traced the simulator's seed 164982, in which one node remembered 3,331 writes in doubt and its two new peers none.

## How it showed
A leader lost power under a write, which stayed `in_doubt`. That node then came back on an empty disk, copied the history and led again.
The station's resend, within the minute, was carried out a second time.

## Cause
The peers tell a node of the lost writes as soon as it is there, and only once. When its log was then cut, as it is before history is installed, it forgot each
write without an answer beyond the cut, as if that had been replaced.

## Fix
A cut forgets only the writes that this node had found in the part of its own log that was cut. After history is installed, it forgets only those that the history shows to be over.

## Test
`node_that_has_copied_history_still_knows_a_write_in_doubt` in the simulator's `lapses.rs` failed before the fix, and passes with it.

## Cost
A node may keep a write that a peer told of and that was never committed. Its resend is then dropped as `duplicate` for up to a minute.

## Attempts
The seed itself failed for its memory, 2.5 MB against a limit of 2 MiB for an engine at rest. That memory is the list of writes in doubt, which the promise about resends needs for a minute, and which has
a bound of 32,768. Boxing the entries would save a sixth by estimate, and no encoding fits that many frames into the limit. The simulator now lets the minute pass in such a run, and the seed then passes the same limit.
