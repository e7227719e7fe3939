# 234: a rename within the minute makes a resend run again

## Found by
A model that tested commit 373e9f8 on real processes, and had written none of it.

## How it showed
A follower was killed under a write, the controller was renamed by a reload, and the resend was forwarded.

## Cause
A frame was compared with the lost writes by its controller's name.

## Fix
The leader's last check compares devices, by the names that each had at the time. A name that the leader has never known counts as any controller's. The resend gets silence, and not the first answer.

## Test
`rename_forgets_resend` in `tools/faults/cases` was seen to fail before the fix and to pass after it.

## Cost
None.

## Attempts
Giving the answer too would need the node of arrival to know the old name, which it doesn't if it has restarted since.
