# 47: a node signs a history that is foreign, or that one key forged

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A restore from another plant's archive, or from another cell's folder, was taken and signed. And one node's history was swapped for one with 25 more writes
that only its key had signed. With the third node down, a sound node copied and signed them.

## Cause
Opening a history checked no signature. A node took a history that was ahead of its own log for a catch-up that a crash had interrupted,
and its peer takes the newest records of a copy on the source's word.

## Fix
A node exits if a history has heads and the plant's keys signed none of them for this cell. A node whose own head lies beyond its log counts as damaged.
It then needs both peers to recover, and halts if they are full members without those records.

That still let a forger with no key add records at the end of a history or a log. A node now [signs all that it stores](../own-signatures.md), and neither signs nor passes on anything else.

## Test
The store's `a_history_that_was_signed_for_another_cell_is_refused`, `a_history_that_the_node_signed_beside_another_log_is_not_trusted` and all of `tests/store/vouching.rs`.
`peer_signs_invented_end` in `tools/faults/cases` shows the fault on commit 373e9f8, and passes now. `an_end_that_was_invented_with_its_nodes_key_is_not_copied` is expected to fail.
The finder's script for the forgery no longer reaches its verdict, since the node on its forged copy of the plant doesn't start. That is no proof that a forger with a key is stopped.

## Cost
One signature for each flush and for each addition to a history. One foreign history, or a log that the node didn't sign, keeps the whole node from starting.

## Attempts
I looked for a rule by which the receiver refuses the forged end, and [there is none](../sealing-and-catch-up.md#the-end-that-only-one-node-has-signed) that lets a cell
survive one dead node. Taking such records without signing them fails too, because every later head covers them. So whoever has a node's key can still do this.

The first version took a signed checkpoint with an altered batch for an earlier release's log, if the change hid its only record of format 4. A test found that.
