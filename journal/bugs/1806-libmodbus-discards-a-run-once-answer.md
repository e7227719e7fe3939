# 1806: libmodbus discards the answer to a `run_once` command, which then runs twice

Fixed in 0.7.0, as the last section says. The others describe 0.6.0.

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
libmodbus had the error recovery that the manual advised. A cut of 1 s kept a poll's answer until after the library's timeout and flush. The next call, a dose, read that answer, failed, and flushed its own. The dose had run, and its retry ran too, with no `retry_of`. It showed in 2 of 2 runs, and not after a cut of 0.5 s.

## Cause
By reading: each write's answer is judged alone. TCP acknowledged this one at once, which earned the receipt, though the connection's previous reply had come over a second late.

## Fix
The bug is open, and no fix has been tried. The first request after a late reply could be denied its receipt, or such a connection could be reset.

## Test
The case `libmodbus_discards_run_once_answer` is expected to show it.

## In 0.7.0
At a `run_once` address, the first answer after a late or repeated reply earns no receipt.

The tests are the case and `so_is_the_first_write_after_a_late_or_repeated_reply`.
