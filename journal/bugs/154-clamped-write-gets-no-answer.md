# A clamped write's confirmation was discarded as a copy

## Found by
A model that was asked to break the first fixes.

## How it showed
A drive clamped 110 to 100 just after a write of 100. The station got no answer, and the line stood still for a timeout.

## Cause
The reply has the very bytes of a second copy of the last one, and those were discarded.

## Fix
Such a reply is kept. If no better one comes within half of `timeout_ms`, or twice the recent answer time if that is longer, the line sends a probe.
A unit answers in order, so the kept reply passes once the probe has been answered. A better one that comes first passes in its place.
A line that can't probe behind a write waits for the whole timeout.

## Test
`a_clamped_write_is_confirmed_though_the_last_one_wrote_the_limit`, and `nor_does_it_however_long_the_true_reply_takes`, which failed before the probe was added.

## Cost
That one answer is slow. It is lost if the unit ignores the probe, and takes all of `timeout_ms` with `answers_reads = false` or `reuse_connections = false`.

## Attempts
Nothing in the bytes tells the two cases apart. The first fix passed the reply after half a timeout, and so gave a slow rejection's station the copy, which undid part of the fix of bug 24.
