# Vendor commands in slow pieces were all dropped as late

## Found by
A model that was asked to break the first fixes.

## How it showed
An RTU station's commands came in two pieces, 30 ms apart, and none of ten was forwarded.

## Cause
The pause that ends such a frame was twice its longest gap, whatever its deadline.

## Fix
The pause takes at most half of the time that a write has.

## Test
`a_vendor_command_in_slow_pieces_does_not_spend_its_deadline_on_the_pause`.

## Cost
A last zero that comes alone, and later than that, is cut off.

## Attempts
None failed.
