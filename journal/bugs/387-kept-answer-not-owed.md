# 387: A write whose answer is kept back runs again if no node was missed

## Found by
A model, as it fixed bug 386.

## How it showed
In the simulator, with a deadline of 2 s, a pause of 400 ms had a write's answer kept back. The station's retry ran the command again.

## Cause
An answer that was kept back was owed only after a fault that the nodes had noticed.

## Fix
It is always owed, since the gate itself has caused the retry.

## Test
The simulator's `write_whose_answer_was_kept_back_is_not_run_again_though_no_node_was_missed` fails without the fix and passes with it. It was not shown on real processes.

## Cost
After such a write, an unchanging frame can get silence for 10 s.

## Attempts
The first one worked.
