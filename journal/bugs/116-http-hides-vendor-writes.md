# Over HTTP, a search by register hid that vendors' writes may match

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
`/api/log?register=77` gave status 200 and nothing, where the command has a note.

## Cause
That gap was not on HTTP's list, as in [bug 53](053-http-hides-what-is-missing.md).

## Fix
The same. The hint on numbering still comes only with `partial=true`, since that answer is whole.

## Test
`a_search_by_address_notes_writes_of_unknown_effect` in `tests/audit/answers.rs`.

## Cost
None beyond that of bug 53.

## Attempts
None.
