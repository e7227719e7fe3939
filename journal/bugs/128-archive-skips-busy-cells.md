# 128: the archiver skips the newer records of cells that are taking writes

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With twelve cells and a bucket 40 ms away, a run copied one or two cells, and reported 0 newer records and success for the rest.

## Cause
The archiver read the log once, and each cell's heads when its turn came. By then the node had replaced them by heads beyond that reading, which prove nothing about it.

## Fix
It reads every cell's newest heads first, and the log after them. So each run copies all that was signed when it began.

## Test
`a_run_copies_what_was_signed_when_it_began`, in the audit tests.

## Cost
One more reading of the log and of each tail.

## Attempts
Reading the log again for each cell would leave the same race, though shorter, and costs up to 64 MiB for each of hundreds of cells.
