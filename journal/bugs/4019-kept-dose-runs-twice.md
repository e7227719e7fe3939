# 4019: with `keep`, replies are torn and a dose runs twice

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| The holder is cut from its peers, and a station that is 40 ms away gets 17 bytes of register values in place of a header (3 of 3). With three requests open, a `run_once` dose ran twice (4 of 4). | By reading, `take_over` counts any acknowledgement of the tail as proof, even one that left before the heir's first segment came. The holder has meanwhile sent replies whose notes were lost. | Accept only a segment that echoes one of the heir's timestamps, and reset on an acknowledgement of unsent bytes. |
| After a pause, a dose of a station without TCP timestamps ran twice, in one round of five. | By reading, the former holder wakes and confirms an old write under the numbers that the heir uses for the next. The station's acknowledgement then earns a false receipt. | Never keep such a connection. |
| A write is logged as both `forwarded` and `dropped`, if the cell commits nothing for a second and the holder then pauses. | A write loses its mark `noted` once its node has been stranded for 250 ms, though an heir can come later. | Keep the mark, and let the leader decide by the epoch. |

The last two didn't show in one later run each, after 0.7.0. Nobody has traced why, so they don't count as fixed.

## Test
`kept_reply_is_torn_after_a_cut` is expected to fail. It stands for the double dose of its row, which has the same cause and a narrower moment.
