# One search for changes aborted all three nodes

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
After a station had cleared every coil of 2,470 units, `log --changes --last 1` made each node in turn fail an allocation under a limit of 1 GiB. An export did the same to one node.

## Cause
Looking back for an old value kept the value of every address that it passed. The node's bound on searches counted only the entries that they had found.

## Fix
One budget, in `search/room.rs`, now covers the entries, the old values, each page's lists of them, and the lines that a node holds back for `last`. A search that outgrows it is refused. A search by address keeps only the values near it. An export goes on without further earlier values, which its format allows. A node also has the C library unmap blocks of over 1 MiB as they are freed.

## Test
`a_node_refuses_to_keep_more_old_values_than_it_has_room_for` in `tests/audit/old_values.rs`, and `a_huge_block_gets_a_mapping_of_its_own_even_after_another_was_freed` in `allocator.rs`.

## Cost
A node refuses a search that needs old values of over about 35 million addresses.

## Attempts
The budget alone passed the first case, but eight such searches at once still aborted a node in the fourth round: the C library kept each thread's freed tables.

Keeping only the wanted addresses, and reading back again for each page, would have given an answer. It was dropped on paper: its time is quadratic, and many cells or searches would still have needed a shared bound.
