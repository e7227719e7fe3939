# 138: `import --onto --source-addresses` gave a running cell an address of another network

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A cell was added on one network. A running cell on another got a source address from the new range, and its controller then got no writes.

## Cause
`choose_source_addresses` walked the whole plant, and took the nearest range however far it was.

## Fix
Only listed cells get an address. One that the file already has gets it only from a range in the same 24-bit network as its controller.

## Test
`a_later_list_changes_nothing_that_it_does_not_name` and `a_cell_that_may_be_running_gets_no_source_address_of_another_network`, in `crates/formats/config/tests/import.rs`.

## Cost
A running cell on a wider network needs the column `source_address`.

## Attempts
None failed. A list has no netmasks, so a new cell still takes the nearest range. `doctor` tries that address before the cell runs.
