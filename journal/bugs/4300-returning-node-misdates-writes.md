# 4300: a node with a wrong clock that starts in a cut misdates writes (open)

## Found by
A model, as part of [4053](4053-one-wrong-clock-misleads-a-reader.md).

## How it shows
The writes that the node refuses in the cut are logged with its own clock's time. So are those that run before it has heard a peer's clock. A search of their true time lacks them, and has a note that says so.

## Cause
A write's record is encoded as it arrives, and the link to a peer doesn't wait for that peer's clock.

## What was tried
Asking a peer that is cut off without a pause. On a machine with a load of 150, 12 of 239 writes were still misdated, against 11 of 242 before. So the link must wait for the clock, and the relay must date its unsent records again. Neither was built.

## Test
The case `refused_writes_keep_a_wrong_date` is expected to fail.
