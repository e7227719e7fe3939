# 4406: the witness kept no heads after a move back, and said that all was well

## Found by
A model that tested the operator's tools.

## How it showed
It exited with 0 before and after a rollback of 100 signed writes.

## Cause
Its roster called the cell's nodes former ones, so their heads didn't count, and were dropped in silence. It said "moved" only of nodes that had no key.

## Fix
A cell is unseen whenever two of its nodes offer heads that don't count, for whatever reason.

## Test
`witness_is_blind_after_a_move_back`
