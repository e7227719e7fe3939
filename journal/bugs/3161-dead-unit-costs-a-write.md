# 3161: each try of a dead unit can cost another unit a write

## Found by
A model that put four units behind mbusd, and switched one off.

## How it showed
With `deadline_ms = 250` and a write each second, three writes were dropped in the first minute. By cable they ran 1.3 s late.

## Cause
The gateway holds its line for longer than the deadline.

## Fix
None that keeps the deadline, as [the journal](../bad-polls-and-dead-units.md#why-the-script-cant-pass-with-a-short-deadline) shows. `qgate doctor --write` gives a deadline that outlasts the gateway's wait.

## Test
`a_write_outlasts_the_try_of_a_dead_unit` is expected to fail.
