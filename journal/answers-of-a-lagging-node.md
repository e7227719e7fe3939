# What the console says while a node lags

## Problem
A model that tried the console of 0.6.0 in a browser got six wrong answers, which are bugs 2140 to 2143. Three came from a node that took its own revision for the plant's.

## Decisions
| fault | decision | other options |
| --- | --- | --- |
| A lagging node denies a name. | Any refusal of a question asks the nodes for their revisions, and names a later one. That is one place for controllers, stations, tags, halls and cells. | A note at each place that looks a name up needs five edits, and the next name would lack it. Answering by the later revision needs its files unpacked, on a node that may lag because it can't write. |
| A search omits a new cell. | The node also compares with the revision that it only heeds. Each answer names its revision in the header `qgate-revision`, and the Audit page shows that. | Nothing tells a node of a trial on new nodes, so there the name is all that it can give. |
| A state lacks tags. | A cell's nodes that run an older revision are asked last. | Calling them unfit would have made a report count them as absent from the quorum. |
| The 99th percentile is 989.5 ms, and the slowest wait 830. | Each bucket keeps its sum, and a quantile is the mean of its bucket. | A maximum can't be subtracted between two samples. The lower bound would have given 750. The sums double a histogram, to 448 bytes. |
| A new cell makes its nodes count as recovering. | A cell of which two nodes know no chain doesn't count for a node that has others. | |
| The page and `status` count writable cells differently. | The page counts as `status` does, and adds the controllers that are down. A controller that only a follower lacks is not down, but still fails `status`. | |

## Wrong guesses
The search already passed its revision to the comparison of cells, so I built on that. A test showed that it was always none, since a node's unpacked files have no `revision` among them.
