# 302: the upgrade shut out a device that is only written to

## Found by
A model that was asked to break the fixes.

## How it showed
A device that ignores the probe took no write after the upgrade from 0.3.0. The fix of bug 193 had caused this.

## Cause
The reads that a chain with an unknown past asks for were demanded without limit.

## Fix
After four unanswered probes, the device can meet that demand by closing a connection, as [bug 193](193-rename-forgets-unread-write.md) describes. One for a known write still takes answers.

## Test
`a_device_that_ignores_the_probe_waits_only_a_while_for_a_write_that_nobody_knows_of` fails without the fix and passes with it.

## Cost
Such a device takes no write for four timeouts after the upgrade.

## Attempts
At first the demand simply ended after the four probes, since nothing seemed to tell a stalled device from one that ignores reads. That opened bug 193 again.
