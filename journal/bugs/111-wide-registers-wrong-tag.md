# A tag on 32-bit registers got a value that nobody wrote

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
Two registers of four bytes were set to 3 and 7, and a `uint32` tag showed 196615.

## Cause
A wide register was told only by a value above 65,535.

## Fix
The write's own width decides. On wide registers, a tag with halves or a sign stays a plain number.

## Test
`registers_of_32_bits_are_not_read_as_halves_or_as_16` in `tests/audit/tag_lists.rs`.

## Cost
None.

## Attempts
None.
