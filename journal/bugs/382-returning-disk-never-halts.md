# 382: a lost disk that comes back late never halts

## Found by
A model that had written none of the product, as it tested the tools for operators.

## How it showed
A folder with an abandoned chain came back over 20 s after the loss was accepted. Its node stayed `recovering` for good, and `status` said that it would rejoin by itself.

## Cause
Only the engine halted, and it compares only what its peer still has in memory. The store found the same contradiction in the sealed history, and told nobody but `status`. Every test had brought the disk back within seconds.

## Fix
The store tells the engine when the histories of both peers contradict its own, and the engine halts. One peer's is not enough, since that copy may have been rewritten, unless that peer has been through a loss which this node has missed.

## Test
`a_lost_disk_that_comes_back_adds_nothing_to_an_archive` in `crates/qgate/tests/node/backup.rs` now restarts the peers first, and was seen to fail without the fix.

## Cost
None.

## Attempts
The first fix always asked for both peers, so two lost disks that came back vouched for each other. `two_lost_disks_that_come_back_together_both_halt` shows that.
