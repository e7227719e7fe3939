# 360: `archive` put a segment beside another chain's signatures, and deleted its own

## Found by
A model that had written none of the product, on real nodes.

## How it showed
A full share took a segment's heads and not the segment. The cell was then restored, and filled that segment anew. `archive --keep-days` copied it beside the old heads, exited with 0, and deleted the true ones on every node. `verify` then said for good that the chain had been rewritten.

## Cause
A file of heads was trusted by its name and its framing. Only segments and parts were compared with the node's chain.

## Fix
Heads that lie in the archive without their segment are compared with the node's chain before anything is added. All others are compared before their segment is released. The command exits with 1 and names the file.

## Test
`no_segment_is_released_beside_the_signatures_of_another_chain` in `tests/audit/archive.rs`, which fails without the fix.

## Cost
A release decodes the segment once more if another node archived its heads.

## Attempts
Writing the segment before its heads would leave the opposite orphan, and a hand that moves a damaged segment away leaves this one anyway. So the order stays.
