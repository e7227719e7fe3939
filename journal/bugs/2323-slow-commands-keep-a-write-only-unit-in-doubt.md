# 2323: slow commands kept a write-only unit in doubt

## Found by
A model that had written none of the product, on real processes whose leader it killed every 8 s.

## How it showed
With `answers_reads = false` and `after_exception_5 = "answer"`, a unit that put off every fourth write got no answer through after a change of leader. `status` said that no answer had followed exception 5, although each had.

## Cause
The answer that followed a withheld exception counted as a late reply, so there were never three silences in a row.

## Fix
The one answer that is declared to follow doesn't break the silence, and counts as having come.

## Test
`a_write_only_unit_that_puts_off_every_write_gets_over_a_missed_one_or_a_takeover` failed before the fix. In two runs on real processes, the writes that got a reply rose from 30 of 90 to 68 of 120.

## Attempts
The first test had only a missed write. That unit recovered without the fix, since its later answers struck its debts off.
