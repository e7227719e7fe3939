# 1821: one lost reply silences a unit of a serial line

## Found by
A model that put gateways through random faults. Version 0.5.0 doesn't have it.

## How it showed
A screen polled unit 1 of an RTU gateway, and a station that had written to unit 2 polled that every 8 s. One reply of unit 2 was lost. The gate then withheld its next seven answers, for 64 s, and each stopped the line for a second. A change of leader did the same.

## Cause
A fix of bug 1311 sends no probe to a unit that nobody has asked for a second, since a probe would feed its watchdog. The default timeout always uses that second up. The probe that would have brought the unit back into step was then thrown away.

## Fix
The probe is put off, and goes ahead of the next poll or write for that unit. That request feeds the watchdog anyway.

## Test
The case `lost_reply_silences_a_unit` lost all four of its further polls without the fix, and none with it.

## Cost
That request waits for one probe. A testing model showed that a write to a unit which is slower than the deadline is then dropped, where it ran before. The case `put_off_probe_costs_a_write` is expected to show that.
We kept the fix, since one logged drop is less harm than a minute of withheld answers, or 13 writes that ran unconfirmed. Letting a write pass the probe when its reply can't be mistaken is left to try.

## Attempts
None failed.
