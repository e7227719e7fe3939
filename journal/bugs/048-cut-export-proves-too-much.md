# A cut export proved a time whose forwarded writes it lacked

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A cut-off node's refused write entered the chain late, with its old time. An export that began there claimed that time, and lacked all ten writes that were forwarded in it.

## Cause
The proved time began at the first record's own time, which says nothing of when the record was logged.

## Fix
It now begins at a `term` record, or when a forwarded write was sent. Every earlier record had been logged by then. A copy with neither proves no time, and `log` says so. `tools/verify.py` does the same.

## Test
`the_old_time_of_a_refused_write_proves_nothing` and `python_takes_no_time_from_a_refused_write` in `tests/audit/forgeries.rs`.

## Cost
The proved time starts later, by the first write's wait.

## Attempts
The first forwarded write's arrival is too early, since another may have arrived after it and been logged before it. The end can't be made exact in the same way, because an export doesn't know the deadline. The manual says what it means.
