# 294: three short cuts switch off the watch for short cuts

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A machine with one busy connection dropped out three times. A command that was abandoned in a fourth cut then ran.

## Cause
The node took a machine for one that ignores probes after three silences, and only answers on an idle connection reset that count.

## Fix
Six rounds in a row with any sign of life reset it.

## Test
`cuts_do_not_add_up_on_a_busy_connection` in `qgate-backlog`, which was not run on the old code. The first script passes.

## Cost
Three cuts with less than half a second between them still switch the watch off, until the link has been steady for five seconds.

## Attempts
None failed.
