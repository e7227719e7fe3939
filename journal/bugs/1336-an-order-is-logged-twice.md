# 1336: an order or a note is logged twice

## Found by
A model that had written none of the product, on commit 53f97479.

## How it showed
A node that stopped just after an order logged it again at its next start, with that time.

## Cause
It looked for the record only in what its own disk showed as committed, before it had caught up.

## Fix
The notes that an earlier run owes wait until the node has read the chain up to its own `started` record. An order keeps its time.

**Still open:** a note that is sent again after a timeout is logged twice. That needs an id from its sender, in the record and in the chain's summary, and was not tried. The refused write that is logged twice is bug 452.

## Test
`an_order_that_a_nodes_disk_still_owes_is_not_logged_again`, in `crates/qgate/tests/node/restarts.rs`, was seen to fail on the program of 0.5.0, and to pass with the fix. `a_note_that_is_sent_again_after_a_timeout_is_logged_once` shows what is left.

## Cost
After a restart, such notes come a second or two later, and after the `started` event.
