# 407: a blip of the leader's cable discards a slow write's answer

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
The leader was cut off for 0.15 s early in a slow write of a station without ids. The answer was not delayed, and was kept back. The retry got 10 s of silence, and then ran again. This came with the fix of bug 403.

## Cause
`Host::held_up_by_cut` charges the gate with all the time from the start of a cut, however long ago that ended.

## Fix
A silence of all peers counts only from 200 ms on. A shorter cut costs an answer one repeat, which is within the 300 ms that the gate may add.
A longer one is charged only to an answer that comes while the device's TCP may still be repeating it. That doubles its waits, so this ends the cut's length and 200 ms after the cut.

## Test
The simulator's `cut_that_cannot_have_held_an_answer_up_for_long_costs_nothing` fails without the fix and passes with it. So does the finder's script, and those of bug 403 still pass.

## Cost
The times are Linux's. An answer that a small stack repeats only after a second or more passes for a slow one again, as in release 0.3.0. That is part of [what is left of bug 403](403-leaders-cut-counts-as-device-time.md).
An answer that comes by chance soon after a cut of 200 ms is still kept back, since it looks just like a repeated one.

## Attempts
Capping the charge alone would not have spared the finder's write of 0.45 s, which is answered just when a repeat would have been.
