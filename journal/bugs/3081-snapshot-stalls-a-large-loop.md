# 3081: each snapshot stalls a loop of many cells

## Found by
A model that logged the stages of every turn over 9 ms, in a rolling restart of 380 cells.

## How it showed
Every 2 s, and at each `qgate status`, every loop stood still for 5 to 17 ms. One run had 417 such turns over 5 ms, and some of them came just before needless elections.

## Cause
A loop gathered the state of all its cells in one step.

## Fix
It gathers 16 cells in a turn.

## Test
The tests of `status` cover the result. None measures the stall, since that would need a quiet machine.
