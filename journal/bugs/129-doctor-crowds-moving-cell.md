# 129: `doctor --node` on a move's new machine connected straight to live controllers

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell was to move to three new machines. `doctor` on one of them evicted the leader from a device that takes one connection.

## Cause
It looked for running nodes only among those that the plant file names.

## Fix
`Guards` also takes in the nodes that the roster names, for the reads, the trial takeover and the check of the whole plant. During a move, it reads through a node that has the controller's port open.

## Test
`doctor_on_a_moves_new_machine_reads_through_the_old_ones`, in `crates/qgate/tests/field/commands.rs`.

## Cost
None.

## Attempts
None failed.
