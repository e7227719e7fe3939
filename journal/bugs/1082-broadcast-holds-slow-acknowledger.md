# 1082: a broadcast holds a device that delays its acknowledgements

## Found by
The simulator's checker `StaysInService`, in 6 of 450,000 seeds. A model traced `--repeats 54027219` of 093ef182.

## How it showed
With no fault, the writes that came 10 to 200 ms after a broadcast were dropped as `held`.

## Cause
A broadcast has no answer to carry its acknowledgement. If the device keeps that back for longer than the deadline, and no later request draws it out in time, the write looks like one in a stalled link. It holds the controller until the acknowledgement comes.

## Fix
None. It is open, and costs only writes that are logged as dropped. A `deadline_ms` above the device's delay should avoid it.

## Test
`write_behind_a_broadcast_to_a_device_that_delays_its_acknowledgements_runs` is marked as expected to fail. It was not shown on real processes.

## Cost
None.

## Attempts
None was built. A probe could draw the acknowledgement out, but only on a node with the privilege to send one.
