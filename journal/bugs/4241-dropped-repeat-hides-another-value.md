# 4241: a setpoint that was dropped as a repeat counted as in place, though another value had followed its original

## Found by
The simulator, at seed 12624 of its first runs with `--interlocks`. By reading, 0.7.0 has it too.

## How it showed
A station sent X, then Y, and X again, which was dropped as `duplicate`. The start ran on Y.

## Cause
We read this from the trace and the code. A dropped repeat left the mark alone if any equal write was still without an outcome, since that one's would tell. But it tells nothing once another write has followed it.

## Fix
A repeat goes by the last write before it, whether that has its outcome or not. It costs nothing.

## Test
`a_dropped_repeat_is_missing_after_another_value_even_if_some_outcomes_come_late`, in `config/tests/interlocks.rs`.
