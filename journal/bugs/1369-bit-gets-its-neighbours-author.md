# 1369: a bit was given to the station that changed another bit

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
One station turned a bypass on, and another a lamp in the same register. The state gave the bypass to the second.

## Cause
The ledger kept one cause for each register.

## Fix
It also keeps the causes of the bits that are older. Outlines store that behind the ledger, so those of 0.5.0 still parse and verify. A bit that hasn't changed since such an outline has no author.

## Test
`a_bit_is_given_to_the_write_that_changed_it`, which fails on 0.5.0.

## Cost
A register can have 16 more causes in memory and in an outline. I didn't measure that.
