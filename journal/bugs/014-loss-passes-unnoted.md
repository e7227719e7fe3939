# 14: a cell goes on without confirmed records, and notes no loss

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
An archive was restored to one node beside two empty ones, and the cell took writes at once. So it did when one disk was destroyed
and another had lost its current log file. Each time 25 confirmed writes were gone, and `verify` said intact.

## Cause
Peers told a new cell by the term in its ballot, which is 0 beside a history with no log. A log counted as damaged only if a whole batch
followed the bad one, and a missing file has none.

## Fix
A node that begins to recover raises its term to its last record's, and to at least 1 if its disk is damaged. A damaged log marks every cell
that has a history folder. A log file that is missing or too short is damage, and so is a signed head beyond the records.
Such heads move to `damaged` once a ballot has recorded the loss, or they would contradict the chain that goes on.

## Test
`history_without_a_log_beside_two_empty_disks_waits_for_an_operator` in the simulator, and the store's `a_log_file_that_is_gone_or_cut_short_is_damage`,
`heads_beyond_the_log_prove_a_loss_and_are_retired_once_a_ballot_has_recorded_it` and `kills_during_a_catch_up_are_not_taken_for_a_loss`.

## Cost
None in normal running. A log whose end has been zeroed in place still passes for a torn write after a power cut, if no stored head covers it.

## Attempts
The rule about heads first took two kills during one catch-up for a loss, since the node signed history that its log didn't reach.
I tried not signing it, and two tests showed a folder that then lacked its own signature. The log now records the jump first.
