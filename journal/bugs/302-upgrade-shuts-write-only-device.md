# 302: the upgrade shut out a device that is only written to

## Found by
A model that was asked to break the fixes.

## How it showed
A device that ignores the probe took no write after the upgrade from 0.3.0. The fix of bug 193 had caused this.

## Cause
The reads that a chain with an unknown past asks for were demanded without limit.

## Fix
That demand ends after four unanswered probes. One for a known write still never does.

## Test
`a_device_that_ignores_the_probe_waits_only_a_while_for_a_write_that_nobody_knows_of` fails without the fix and passes with it.

## Cost
Such a device takes no write for four timeouts after the upgrade. And bug 193 is open again for a device that stays stalled for longer.

## Attempts
Nothing tells a stalled device from one that ignores reads, so one of the two must lose.
