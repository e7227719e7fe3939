# 1122: `watch` can join a new word to an old one

## Found by
A model that tested the fix of [1142](1142-watch-joins-halves-of-two-values.md) on real processes, with no fault.

## How it showed
`state` and the report gave a 32-bit value that the controller never held, as certain and until its next change. Each way showed in 3 of 3 runs.

- A station wrote 182.5, and the panel set 200.0 before `watch` was on. After a restart and the revision that added it, the panel set 200.25, which showed as 182.25.
- A gateway's unit 2 was written 50.0 again and again, and unit 1's panel went from 182.5 to 183.0. That showed as 183.5.

## Cause
A record had only the registers that differed from what the leader remembered, and readers took the rest from the chain. But the leader took some values from a poll without a record: the first that it saw, and one that a write to another unit or a doubtful write explained.
A value that was only half watched went wrong in the same way.

## Fix
Two rules replace three special cases. A leader knows no value but from the chain, so it logs whatever else a poll shows, with all the watched neighbours in that answer. And a reader joins a register that a poll changed only to those that the same poll or a later record gave. [The journal](../watch.md#one-rule-for-three-faults) has the options.

## Test
`watch_joins_a_word_to_an_old_one`, `watch_takes_a_word_from_another_unit` and `watch_against_a_model` in `tools/faults/cases`, and `crates/qgate/tests/audit/polls.rs`. The three cases fail on the program from before.
