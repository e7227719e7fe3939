# An export lacked writes that were forwarded in the time that it proved

## Found by
A model that was asked to break the first fixes.

## How it showed
Writes waited for a slow oven while a belt got one. An export from the belt's write proved a time in which the oven's were sent, and didn't hold them.

## Cause
The time started when the earlier records had been logged, and a write is sent after that.

## Fix
`Chain::period` and `verify.py` add the longest wait among the outcomes of earlier writes.

## Test
`the_proved_time_starts_after_the_earlier_writes_were_sent` in `tests/audit/forgeries.rs`, and its twin for Python.

## Cost
The proved time starts later, by a deadline at most.

## Attempts
None failed.
