# 1320: an RTU vendor's command could be logged and sent one byte short

## Found by
A model that read the journal and the manual for faults that they admit.

## How it showed
By reading bug 158. One checksum in 256 ends in a zero, and such a frame also passes without that byte.

## Cause
The pause that ends a frame without a length was cut to half its deadline, and the gaps of earlier frames were forgotten.

## Fix
A request ends only by its length, which the plant file gives for a vendor's function. [The journal](../rtu-lengths.md) has the options.

## Test
`a_request_of_known_length_is_taken_at_its_last_byte_however_it_is_cut_up` replaces the expected failure, with the same frame and the same pauses. `a_request_of_unknown_length_is_refused` has the rest.

## Attempts
0.6.0 remembered the size of the last piece that had ended amid a frame, and gave a longer pause to a frame that ended with such a piece. That failed for the first frame that was cut.

The whole pause for every frame would bring bug 158 back. Replies are unchanged.

A piece that was longer than any before on its connection was given half the deadline, which covered a USB adapter's 16 ms. But a station that connects for each command then lost 11 to 13 of 100 beside a polled device of 25 ms, and none before. That was undone.
