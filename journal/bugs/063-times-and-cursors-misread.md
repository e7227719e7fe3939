# Offsets were thrown away, a future time found nothing, and a posted cursor was ignored

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
`--from 15:00+01:00` searched another hour. `--from 23:00` at 00:30 found nothing, with no note. A POST's body was ignored if the address had any field.

## Cause
The library's parsers of local times accept an offset and ignore it. Nothing looked at the present. The body was used only in place of the address's fields.

## Fix
A zone in brackets is honoured, and a time of day with an offset is refused. A search that starts in the future and finds nothing says so, and `draft-rules` refuses one. The fields of the address and the body are joined.

## Test
`a_time_is_read_as_it_was_meant_or_refused` in `tests/audit/answers.rs`, and `a_query_may_have_fields_in_both_its_address_and_its_body` in the admin port's tests.

## Cost
None.

## Attempts
Taking a future time of day for yesterday's would turn `--from 02:00 --to 02:10` at 01:00 into a whole day.
