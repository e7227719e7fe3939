# 409: one retried poll makes a counting client pass for one without ids

## Found by
A model that was asked to break the latest fixes, on real nodes.

## How it showed
With no fault, a client repeated a poll under the same id, as pymodbus does. Its next write waited over 300 ms, ran, and got no answer, and neither did its retries, until one ran again after 12 s.

## Cause
`Repeats::handle_request` takes any repeated id for reuse, even a try that `Tries` has recognised.

## Fix
A try that `Tries` has recognised leaves what the connection's ids have shown as it was. The try itself is spared the limit of 300 ms if its first try was, which it wasn't before either.

## Test
`a_retry_shows_nothing_new_of_a_station_s_ids` and `a_retry_is_spared_like_its_first_try` fail without the fix and pass with it. So do the finder's two scripts.

## Cost
None.

## Attempts
The first one worked.
