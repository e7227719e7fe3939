# 1122: `watch` can join a new word to an old one

## Found by
A model that tested the fix of [1142](1142-watch-joins-halves-of-two-values.md) on real processes, with no fault.

## How it showed
`state` and the report gave a 32-bit value that the controller never held, as certain and until its next change. Each way showed in 3 of 3 runs.

- A station wrote 182.5, and the panel set 200.0 before `watch` was on. After a restart and the revision that added it, the panel set 200.25, which showed as 182.25.
- A gateway's unit 2 was written 50.0 again and again, and unit 1's panel went from 182.5 to 183.0. That showed as 183.5.

## Cause
A record has only the registers that differ from what the leader remembers, and readers take the rest from the chain. But the leader takes some values from a poll without a record: the first that it sees, and one that a write to another unit or a doubtful write explains.

## Fix
None. It is open. The registers in the `observed` event itself are right.

## Test
`watch_joins_a_word_to_an_old_one` in `tools/faults/cases` shows the first way.

## Attempts
None was built. A record should also hold the neighbours whose values the chain lacks, with `expected` equal to `seen`. As the readers are now, they would call each such neighbour a change behind the gate's back, so the ledger, the report, the search and the feed must first learn to tell the two apart.
Logging only the words that another unit explains would cure the second way alone, as one more special case.
