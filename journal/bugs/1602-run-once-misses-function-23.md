# 1602: `run_once` missed the read of function 23

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A register was in `logged_reads` and `run_once`. A station read it by function 23, the leader was killed, and the retry ran again.

## Cause
The rule looked at one span for each request, and function 23 has two.

## Fix
It looks at both, if `logged_reads` lists some of the read.

## Test
`run_once_covers_what_function_23_reads`, and the finder's script.

## Cost
None.

## Attempts
The first version counted any read. A testing model's cyclic exchange only read such an address back, and one missed answer stopped it for a minute.
