# `--last` lost lines from its middle, and `--follow` fell silent

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
When its node failed, `--last` asked the next for the newest lines of a longer chain. `--follow` said nothing of a later loss of quorum, or of a chain that had become shorter.

## Cause
A search was resumed with `last` still set. Following dropped every note on the quorum after the first round, and took a missing hash at its place for agreement.

## Fix
Once a cell's lines have begun, the next node goes on from there, and the reader counts them. A lasting note is given whenever its cause begins. A shorter copy is behind, or has diverged if two nodes show it.

## Test
`the_newest_lines_stay_in_one_piece_when_another_node_takes_over` and `following_tells_of_a_lost_quorum_and_of_lost_records` in `tests/audit/wholeness.rs`.

## Cost
None.

## Attempts
None.
