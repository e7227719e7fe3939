# 4260: polls that left late in a scan kept themselves waiting

## Found by
Two models that tested 08362464 on real processes. No release had it.

## How it showed
After a few slow answers, a device without a scan had each poll held back, for up to 750 ms. Stock libmodbus timed out.

## Cause
A late poll's time, which includes its own wait, was remembered as a scan. So the estimate fed on itself.

## Fix
A late poll that shows a much longer scan, or is answered at once, proves nothing, and the next leaves early. No poll waits for over 125 ms.

## Test
`a_few_slow_answers_do_not_keep_later_polls_waiting`.

## Cost
Scans of over about 150 ms get no such help. A device whose answers shorten to a fraction can still look like a scan for up to 256 polls, each of which then waits for up to 125 ms.
