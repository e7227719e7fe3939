# 60: the archiver reports success for a new place or a damaged segment

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
After a release, a new place never got a quiet cell's records. A flipped bit in an archived segment went unnoticed. Both runs exited with 0.

## Cause
Parts were skipped in silence if the place lacked the segment before them, and a segment was read only as it was copied or released.

## Fix
A place that ends before the node's first record gives exit 2 and names the cure. Each run reads a cell's parts and four of its segments again, in turn by the hour.

## Test
`a_place_that_lacks_what_was_archived_gets_nothing_and_frees_nothing`, `archived_files_are_read_again_and_never_replaced` and `a_quiet_cell_is_archived_as_it_grows`.

## Cost
Each run reads up to five segments' worth of each cell from the archive, which a bucket may charge for. A cell with N segments has its damage found within N/4 hours.
A new place needs the earlier one's last segment.

## Attempts
Copying parts into the new place would leave an archive with a gap, which every reader calls damaged.
