# 1900: a clock that is set forward frees a resend

## Found by
The simulator, in `--repeats 20004300` and `--no-ids 20018478`. A model traced them.

## How it showed
A write got the receipt `lapsed` a sixth of a second after it came, and not after a minute. In a script, its resend then ran a second time.
It takes a write that a restarted node logs as in doubt, and a wall clock that has gone forward by a minute since that write. A machine without a battery does that at each boot.

## Cause
One of the fixes of [bug 1331](1331-refused-writes-never-reach-the-chain.md) dated such a write by the wall clock. No other window of the judge does.

## Fix
That dating is gone. The write's window begins when it is logged.

## Test
`a_clock_that_is_set_forward_in_a_restart_frees_no_resend_of_a_write_in_doubt` ran the command twice without the fix.

## Cost
An equal command is held back for its whole window after the write is logged, however long the node was down. That takes a node that was killed without a quorum while the write was still open, and a chain that may lack records or comes from 0.5.0.
The heartbeat for which the dating was added doesn't need it, since a write that has expired is kept as a refusal.

## Attempts
None failed. Three earlier seeds with an unearned receipt had been put down to bug 1312 without a trace, and some may have been this.
