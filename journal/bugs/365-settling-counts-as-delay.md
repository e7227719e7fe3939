# 365: after a broadcast, `settle_ms` counted as the gate's delay

## Found by
A model that had written none of the product, on real processes.

## How it showed
With `settle_ms = 400` and `idle_close_ms = 100`, an RTU station lost the answer to each request that followed a broadcast.

## Cause
A broadcast has no answer, so the next connection owes a probe. The line counted as recovering until then, and so through all of `settle_ms`.

## Fix
A probe that is owed stops the device's clock only once the connection has settled.

## Test
`the_time_to_settle_is_the_device_s_even_if_a_probe_is_due`, in `device-io/tests/line/model/quirks.rs`, fails without the fix and passes with it. The finder's script passes.

## Cost
None.

## Attempts
None failed.
