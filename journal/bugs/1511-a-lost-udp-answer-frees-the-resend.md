# 1511: a lost UDP answer lets the resend run

## Found by
A model that had written none of the product, on real processes.

## How it showed
The leader's cable to the stations was pulled as the controller ran a dose. The UDP station sent the same frame again, and the dose ran twice.

## Cause
Nothing acknowledges a datagram, so an answer counts as received once it has been sent.

## Fix
At a `run_once` address, only the station's next request counts. **Still open** at other addresses, where the log marks the second run with `retry_of`.

## Test
The case `lost_udp_answer_frees_resend` shows what is left.
