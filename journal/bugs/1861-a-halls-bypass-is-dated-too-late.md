# 1861: in a hall, a bypass was dated after its first writes

## Found by
A model that had written none of the code, on three real nodes with 160 retrofitted controllers.

## How it showed
In 6 of 8 bypasses the lapse began 2 to 27 s after the first direct write, and a report of that moment said "Guarded throughout".

## Cause
A bypass was dated back by 15 s. Probes take turns at four a second, to stay under the limits of switches, so a round of 160 takes 40 s.

## Fix
The time comes from the number of the node's addresses, and allows for every other turn going to a released controller.

## Test
`a_larger_hall_dates_a_bypass_further_back`.

## Cost
With 160 controllers a lapse begins about 90 s before the node saw it.

## Brief bypasses
One that ended before its address's next probe was never seen. A controller that misses a path check is now [probed at once](../bypasses.md). `brief_bypass_leaves_no_record` keeps the cable on the other switch for three path checks, where it used to demand a record of a few milliseconds.

The rest is an assumption. In one history a cable is on the other switch between two probes. In the other it never moved, and the nodes get the same packets.
