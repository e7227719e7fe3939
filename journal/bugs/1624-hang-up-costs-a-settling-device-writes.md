# 1624: a station's leaving costs a device with `settle_ms` the next one's write

## Found by
A model that had written none of the product, on real processes. The fix of bug 1311 had caused it.

## How it showed
With `settle_ms = 500`, a script wrote, polled for a second and left, and ran again 0.4 s later. Five of its ten writes ran.
A device that frees its only slot 100 ms after a close [loses some too](../writers-are-not-ranked.md#what-it-costs).

## Cause
The line now hangs up for any station that has stayed and then leaves or falls silent, and its next connection must settle.

## Fix
None, since a drive that runs on is the worse fault. `commanded_by = []` or `keep_alive_ms` says that a device has no watchdog, and keeps the connection. `status` names the first after each such hang-up.

## Test
`that_costs_the_next_station_no_write` is expected to fail.

## Cost
None.

## Attempts
A longer least stay, or a longer grace, would only move the loss to other scripts, and leave more drives running. A second connection that settles before the first ends needs a device that takes two. We built none of these.
