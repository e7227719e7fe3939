# 409: one retried poll makes a counting client pass for one without ids

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
With no fault, a client repeated a poll under the same id, as pymodbus does. Its next write waited over 300 ms, ran, and got no answer, and neither did its retries, until one ran again after 12 s.

## Cause
`Repeats::handle_request` takes any repeated id for reuse, even a try that `Tries` has recognised.

## Fix
None yet. A recognised try should not count.

## Test
None yet.

## Cost
None.

## Attempts
None has been made. The cause is from the finder's reading of the code.
