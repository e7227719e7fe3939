# 2881: a mistake in an interlock is buried in a library's words

## Found by
A model that mistyped interlocks as a new user would, before the release.

## How it showed
`after = "holdng 0-9"` gave five lines that began with "OneOrMany could not deserialize any variant", and one of them asked for square brackets. An interlock without its list's brackets was told that its heading needs double ones.

## Cause
The library tries both spellings of `after`, and reports both failures. The hint about brackets knew only of headings.

## Fix
The value's own type chooses the spelling, and the hint names both kinds of list.

## Test
`a_mistake_is_named`, in config's tests of interlocks, now demands an error of one line.

## Cost
None.
