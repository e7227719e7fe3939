# 1523: a device that was lent during an outage kept its values as certain

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
Another cell set it to 2600, and the first gave 1800 as certain.

## Cause
Without a quorum, no list was logged. The last one was equal to the one in the chain.

## Fix
A node remembers when a name last lost its device, and as leader logs a change of names even for an equal list. A report that has such a change and a skipped revision counts a lapse.

## Test
The case `state_is_certain_of_a_device_that_was_lent`.

## What remains
That memory is lost if the next leader restarts before the quorum returns. The case `restart_forgets_a_lent_device` is expected to fail.
