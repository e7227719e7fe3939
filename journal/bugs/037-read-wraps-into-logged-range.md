# A read that wrapped around reached `logged_reads` unlogged

## Found by
A model that tested 49e09ef.

## How it showed
A station without a rule read eight registers from 65534, and a device that counts in 16 bits cleared registers 0 to 5.

## Cause
The range of a read stopped at the end of its table.

## Fix
The part that wraps around is compared too, also for the read of function 23.

## Test
`a_read_that_wraps_around_into_a_logged_range_needs_a_rule`, in `config/tests/stations.rs`.

## Cost
None.

## Attempts
None failed.
