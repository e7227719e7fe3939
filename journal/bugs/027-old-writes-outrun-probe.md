# Writes that waited on an old connection undid a newer one

## Found by
A model that tested 49e09ef.

## How it showed
A controller served one request on each connection in each scan. Its leader was killed with seven writes queued, and the successor's write ran in the middle of them.

## Cause
One answered read on the new connection counted as proof that the old one was drained. It shows one scan. Late answers also reset the count of timeouts, so a connection's backlog had no bound.

## Fix
A write waits for one answered read after another, for each request that the old connection can hold: `max_in_flight` + 2. A late answer now clears only the requests up to its own.
Exceptions 6, 10 and 11 don't count. [The probe never lapses](../probe-never-lapses.md) has the rule.

## Test
All four tests of `device-io/tests/line/model/scans.rs`.

## Cost
After an unanswered write, the next waits for three round trips by default, and ten with `max_in_flight = 8`.

## Attempts
Repeating the station's poll that had last been answered was quicker on a device that ignores the probe. The random test objected that a poll then arrives twice, which would empty a register that clears when it is read.
