# A device that overstated its lengths lost every second reply

## Found by
A model that tested 49e09ef.

## How it showed
Half of the polls failed if the length came low byte first, or counted the header too.

## Cause
After an overstated length the line expected padding, and took any header with a length of 256 or more for that.

## Fix
Bytes that begin like the reply to an open request are never padding.

## Test
`the_padding_that_one_reply_promises_does_not_swallow_the_next`, in `device-io/tests/line/model/lengths.rs`.

## Cost
None.

## Attempts
None failed.
