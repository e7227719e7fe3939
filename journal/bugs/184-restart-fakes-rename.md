# A restart with a new deadline was logged as a rename

## Found by
A model that was asked to break the first fixes.

## How it showed
The plant's deadline was changed, or a controller added, and the nodes restarted. Searches by name had a false note for good, and `--changes` lost its old values.

## Cause
Only memory knew which earlier lists had the same names, and the logged digest mixed names with deadlines.

## Fix
The digest's high half covers only names and addresses, in a way that lets a node test whether the logged list is a part of its own.

## Test
`a_restart_tells_a_change_of_names_from_any_other` in `controllers/identity.rs`.

## Cost
The test tries 1,024 parts. That covers any additions that leave a list of up to 10, and two that leave up to 44. More, across a restart, still count as a change of names.

## Attempts
None failed. Solving for the part, as a system of equations over the tags' bits, would be quick for any list. But each part that is allowed is another chance to miss a true rename, and with 32 controllers every digest would fit. A needless note is the safe error.
