# 1336: an order or a note is logged twice

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A node that stopped just after an order logged it again at its next start, with that time.

## Cause
It looked for the record only in what its own disk showed as committed, before it had caught up.

## Fix
The notes that an earlier run owes wait until the node has read the chain up to its own `started` record. An order keeps its time.

A note that was sent again after a timeout was logged twice too. Its sender now gives it an id, from which its record's origin follows on any node, and the summary remembers the last 1,024 such origins.
`qgate note` draws one for its own tries of the three nodes, and names it for a later try. The refused write that is logged twice is bug 452.

## Test
`an_order_that_a_nodes_disk_still_owes_is_not_logged_again`, in `crates/qgate/tests/node/restarts.rs`, was seen to fail on the program of 0.5.0, and to pass with the fix. `a_note_that_is_sent_again_after_a_timeout_is_logged_once` was an expected failure, and now repeats the note as the command advises.

## Cost
After a restart, such notes come a second or two later, and after the `started` event.

## Attempts
Two rules without an id were weighed. Taking an equal note within a minute for a retry would confirm a second "one bag added", and not log it. Withdrawing a note at its timeout would lose the start of a lot whose server never tries again.
