# A follower with a stalled disk was searched as current

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
With one follower's file system frozen, a search found none of 100 confirmed writes and had no note. A running feed sent a false `gap` and old lines again.

## Cause
A copy was ranked by what its node knew to be committed, and a search reads only what is flushed. The feed took 20 short rounds for a loss.

## Fix
[The rule for whole answers](../whole-answers.md): the request carries the committed length, and a copy that doesn't reach it declines. A loss needs two nodes of a quorum that are both shorter.

## Test
`a_copy_counts_by_what_was_read_and_not_by_what_its_node_knows` in `tests/audit/wholeness.rs`.

## Cost
With a stalled disk, a search or a feed's round may take 1.5 s longer.

## Attempts
None.
