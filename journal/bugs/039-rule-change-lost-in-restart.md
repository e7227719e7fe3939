# 39: a change of station rules is missing from the chain after a restart

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
The nodes were cut apart when a reload gave a station the right to write, and were then restarted. The new rules applied,
and no event told of them.

## Cause
A node saved the rules as noted once it had given the note to the engine, which keeps it only in memory until a quorum.

## Fix
The supervisor first saves each note in the data folder's `rules.owed`, and strikes it out when it finds it in the chain.
When a cell is opened, the notes that are left go to the engine again, in their order.

## Test
`a_change_of_rules_without_a_quorum_reaches_the_chain_after_a_crash`, in `crates/qgate/tests/node/rules.rs`.

## Cost
Two small flushes for each change of rules. A note is logged twice if it committed without its node's hearing so before a crash.

## Attempts
Saving the rules only after the commit would go wrong if the edit were taken back after a crash: the chain might have the
first note, and the node would see nothing to tell. Asking the engine whether a note is pending would have logged it twice
after any crash in the following second, so the chain itself is read.
