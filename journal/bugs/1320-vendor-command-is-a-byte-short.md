# 1320: an RTU vendor's command could be logged and sent one byte short

## Found by
A model that read the journal and the manual for faults that they admit.

## How it showed
By reading bug 158. One checksum in 256 ends in a zero, and such a frame also passes without that byte.

## Cause
The pause that ends a frame without a length was cut to half its deadline, and the gaps of earlier frames were forgotten.

## Fix
A connection remembers the size of its last piece that ended amid a frame, and the gap behind it. A frame whose last piece has just that size gets the whole pause.

**Still open:** the zero comes over 5 ms late, and nothing has shown that the station cuts its frames there. Both readings are then whole frames, since any frame with a zero behind it passes its checksum. So no wait within the deadline can be enough.

## Test
`a_vendor_command_in_slow_pieces_of_one_size_keeps_its_last_byte` fails on 0.5.0's code, and passes. `so_it_does_if_nothing_has_shown_that_its_station_sends_pieces` is expected to fail.

## Cost
If pieces come over about 20 ms apart, a vendor's command that just fills its last one misses the default deadline.

## Attempts
The whole pause for every frame would bring bug 158 back. Lengths in the plant file would end the rest, and weren't built. Replies are unchanged.

A piece that was longer than any before on its connection was given half the deadline, which covered a USB adapter's 16 ms. But a station that connects for each command then lost 11 to 13 of 100 beside a polled device of 25 ms, and none before. That was undone.
