# 348: `accept-loss` takes silence for a cell that isn't waiting

## Found by
A model that repeated the script of [bug 74](074-pending-move-blocks-recovery.md) on an overloaded machine, after that had failed once.

## How it showed
In 2 of 89 runs, the nodes were too busy to answer in time. The command said that the cell "isn't waiting for a loss to be accepted", and the cell stayed dead.
With `--all` it would have left that cell out without a word.

## Cause
No report gave an empty list of incomplete disks, and the command waited for agreement only on a list that wasn't empty.

## Fix
If a cell has no quorum and one of its nodes is silent, the command asks again for 10 s. It then names that node and exits with 1, also with `--all`.

## Test
`accepting_a_loss_does_not_take_silence_for_a_cell_that_is_not_waiting` in `crates/qgate/tests/node/births.rs` was seen to fail without the fix.

## Cost
`accept-loss --all` takes 10 s and exits with 1 while any cell is switched off. It still accepts the losses of the others.

## Attempts
The failure that began the search was another: the command succeeded, and the script's writes got no answer for 6 s. That came back once in the 89 runs, and
never in 500 more under less load. The cell had a leader 0.13 s after the command, and dropped six writes as `duplicate`.

The script sends one frame again and again, and kills a node just after the first. If that write stays in doubt, [its repeats get silence for 10 s](../../docs/internals/repeats.md#a-stations-resend),
which is about when the script gives up. A staged run had its first answer after 6.3 s with one frame, and after 0.7 s with a new value for each try. An adapted copy, which sends new values, was run.
A second model read that copy and ran it. It has the same 6 s and the same wait for each try. It passes, and still fails on 0.3.0.
