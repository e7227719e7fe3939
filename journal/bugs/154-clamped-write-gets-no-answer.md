# A clamped write's confirmation was discarded as a copy

## Found by
A model that was asked to break the first fixes.

## How it showed
A drive clamped 110 to 100 just after a write of 100. The station got no answer, and the line stood still for a timeout.

## Cause
The reply has the very bytes of a second copy of the last one, and those were discarded.

## Fix
Such a reply is kept, and passes if no better one comes within half of `timeout_ms`, or twice the recent answer time if that is longer. The write's own reply still counts as owed afterwards.

## Test
`a_clamped_write_is_confirmed_though_the_last_one_wrote_the_limit`.

## Cost
That one answer is slow. If a device sends a copy and then takes longer than that wait over its true reply, the station gets the copy, which names the earlier value.

## Attempts
Nothing in the bytes tells the two cases apart. Waiting for the whole timeout would answer after most stations have given up.
