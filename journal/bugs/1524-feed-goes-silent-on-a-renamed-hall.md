# 1524: a running `feed --hall` goes silent when that hall is renamed

## Found by
A model that had written none of the product, on real nodes.

## How it showed
It sent no more lines, and went on reporting success.

## Cause
The halls were checked only at the start, and a round over no cells succeeds.

## Fix
A plant file without one of the halls is treated like any that can't be used. The feed goes on with the cells that it had, warns, and reports no success.

## Test
The case `feed_goes_silent_when_its_hall_is_renamed`.

## Cost
None.

## Attempts
Only this one was tried.
