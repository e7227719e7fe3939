# 4057: searches stall after many revisions, or after a flood

The fix of 4055 deleted the cause of its first half. The second is open, no fix has been tried, and it has no test, since it takes a million records.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| With 100 revisions and 2.8 million records, adding a controller took `log --last 20` from 1 s to 18 s. With 380 it failed after 180 s. | `absences::has_one` works out the whole timeline again for each revision. | Do that once. |
| After a minute with over a million records in one cell, `--changes --last 20` gave no answer in 40 s. | `Unanswered::before` walks a minute of runs for every run, and thrashes a cache of 256. | Skip runs by the outlines' fates. |

## Test
`added_controller_slows_every_search` covers the first half. Its ratio of reads fell from 2.13 to 1.37, against a limit of 1.7. The finder's form took 110 s and compared times, so this one counts calls that read a file, on a chain that is a thirtieth as long.
A first try put all revisions behind the writes, and showed nothing (82 reads and then 93). They must be spread over the blocks.
