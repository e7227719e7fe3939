# 2863: a holder started its search again whenever a peer's probe was under way

## Found by
The case `busy_holder_keeps_address`, which failed in a run of the whole suite, and then in 7 of 14 runs side by side.

## How it showed
A holder that served one station and was cut from another kept the address for the 20 s that the case waits. This was in the fix of [bug 1388](1388-cuts-that-stop-a-cell.md), and was never released.

## Cause
This is from the code. A peer says that an address isn't sought from the moment that it sends its probe until the answer. If the holder heard that, it took the probe for failed.

## Fix
The holder judges its peers' word only when the time for their probes is over.

## Test
That case, unchanged.
