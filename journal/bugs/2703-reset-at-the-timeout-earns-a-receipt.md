# 2703: a reset at the very timeout earned a receipt

## Found by
The simulator's checker `RunsOnce`, in seed 935124700 with `--repeats` on commit 38ee957e.

## How it showed
A `run_once` write's answer was lost. Its station reset the connection at its timeout, 86 ms after that answer had left, and retried on another. The first write got the receipt `closed`, and the command ran twice.

## Cause
A reset soon after an answer counts as a farewell only if it comes before the station's timeout. That limit had no margin, though a timeout brings its reset at that very moment. In the seed, the node saw the reset 28 µs after the true timeout. We infer that its slower clock, or the kernel's rounding of the connection's age, put that before the limit.

## Fix
Such a reset must come 1% of the remaining time sooner, which is what the clocks may differ by. The same margin on an acknowledgement would have moved three limits that the manual states, and no timeout causes an acknowledgement.

## Test
`nor_does_a_reset_if_a_pause_held_the_answer_up_past_a_timeout` in the crate `station`, with its pause of 496 ms. The seed had changed its course before the fix could be tried on it.

## What remained
A connection that had waited to be accepted could seem up to a kernel's tick younger than it was, which the margin didn't cover. That is [bug 2960](2960-first-write-seems-a-tick-younger.md), and is fixed.
