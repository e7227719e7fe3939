# 422: no test caught a status that overtakes the lists

## Found by
CI, when it planted `status-overtakes-the-lists`.

## How it showed
The simulator's tests passed with the planted bug, which they had caught before.

## Cause
The product was sound, and the tests had lost their grip. A restarted node now finds its own unreported writes on its disk, and a leader drops a repeat that a follower lets through.
The simulator's links also have no limit on bandwidth, so a whole list is sent before the status that answers the node's first.

## Fix
A new script has the node come back on an empty disk, and add the cell only after its sessions have begun. It then depends on a second copy of the list, whose packets arrive apart.

## Test
`cell_that_is_added_to_an_empty_node_takes_no_write_amid_a_long_list` fails with the planted bug, where the resend gets silence in about half of the seeds, and passes without it.

## Cost
Six seconds of tests.

## Attempts
An empty disk alone, up to nine cells, and a cut in place of a restart all passed with the bug planted. We had run the planted bugs too late to see this before the work was handed in.

## The same gap for a cell that is added
A later run caught 91 of 92 planted bugs, and missed `added-cell-asks-nothing`. That is still a real bug: with it, a cell that is added to a running node
learns who leads while it knows of none of 1,000 unanswered writes, so it would probe none of their controllers.

The simulator's scripts for an added cell all judge a resend. They date from when the list held the unreported writes that a resend is matched against. It now holds
the writes that a controller hasn't answered, and those scripts leave none. We didn't look for the commit at which they lost their grip.

`a_cell_that_is_added_to_a_running_node_has_the_lists_sent_again`, in the cell's `restart` tests, looks at what the cell knows after each packet. It has no seed and no clock but its own.
It fails with the planted bug and passes without it.
