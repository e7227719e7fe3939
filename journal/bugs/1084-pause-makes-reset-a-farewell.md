# 1084: after a pause, the reset that an answer drew passed for a prompt close

## Found by
The simulator's checker `TrueReceipts`, with `--lossy` in the seed 904051554 of 5bfba22e. A model traced it.

## How it showed
A node was paused for 124 ms just after it had sent a write. The station timed out and closed, and its FIN was lost. The answer then drew a reset, and the write got the receipt `closed`, so a retry could have run.

## Cause
Only the engine checked that the gate had held the answer up by under 100 ms, and it goes by the clock of its turn. The pause had come inside that turn.

## Fix
The session checks that too, by the clock that it reads as the answer leaves.

## Test
`nor_does_a_reset_if_a_pause_held_the_answer_up_past_a_timeout` fails without the fix and passes with it. It was not shown on real processes.

## Cost
None.

## Attempts
None.
