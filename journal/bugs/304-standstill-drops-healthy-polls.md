# 304: The fix of bug 249 drops the polls of a healthy device

## Found by
A model that had written none of the product, as it tried the fixes for stations without ids.

## How it showed
With `settle_ms = 500` and `idle_close_ms`, a station with one transaction id had 1 of 8 polls answered. So it went with a slow device that takes one
connection.

## Cause
Any 300 ms with no station's request in flight counted as an outage. I had allowed for `gap_ms`, and overlooked the line's handshakes, settling and
probes.

## Fix
The wait counts only while the line reports the controller as down, or for four `timeout_ms` after this node was elected.
[One rule](../late-answers.md) has since replaced this.

## Test
The case `settling_device_loses_polls` failed without the fix, and passes with it. The finder's script passes with all four of its devices, and those
of bug 249 still pass.

## Cost
None.

## Attempts
Adding `settle_ms` to the allowance would have been a second special case, and would have missed the probes.
