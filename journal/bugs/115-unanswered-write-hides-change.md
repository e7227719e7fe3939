# `--changes` hid the confirmed write after an unanswered one

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
A unit missed a write and confirmed the second try, which was hidden as a repeat.

## Cause
A forwarded write counted as certain without an answer.

## Fix
Only an answer that is no exception makes a value certain.

## Test
`a_write_that_got_no_answer_leaves_no_certain_value` in `tests/audit/changes.rs`.

## Cost
`log --changes` shows every broadcast, since none is answered.

## Attempts
None.
