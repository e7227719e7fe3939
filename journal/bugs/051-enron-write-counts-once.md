# Enron's function 6 passed at the last register of a rule

## Found by
A model that tested 49e09ef.

## How it showed
Function 6 with four bytes was allowed at a rule's last address, while function 16 with the same bytes was denied.

## Cause
Its reach was always one register, though the manual counts four bytes as two.

## Fix
It counts as two, since `enron = true` doesn't prove that this register has 32 bits.

## Test
`enron_s_function_6_with_four_bytes_counts_as_two_registers`, in `config/tests/stations.rs`.

## Cost
A rule that ends at such a register must be made one longer.

## Attempts
None failed.
