# The feed reported success while it missed records

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
It was content with a node that had no quorum, ignored a plant file that it couldn't use, and sent a `gap` for records that two nodes still held.

## Cause
The lack of a quorum was no failure, errors in a new plant file were discarded, and one node's word on its archive was final.

## Fix
Each of the first two now fails the round, with a diagnostic. A copy that has archived the first records declines while another is left to try.

## Test
`nothing_is_whole_without_a_quorum_to_say_how_long_it_is` and `records_that_one_node_has_archived_are_read_from_another` in `tests/audit/wholeness.rs`, and `a_feed_says_that_it_cannot_use_a_new_plant_file` in `tests/node/audit.rs`.

## Cost
A feed that can reach only one follower of a cell still delivers, but never reports success.

## Attempts
None.
