# 101: the documents disagree with each other

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
A list of every promise found 21 places where two pages, or a page and the command's help, said different things.

## Cause
Each page was rewritten with its own subject, and the same fact stood on several.

## Fix
Where a fix had made the stronger statement true, it now stands alone: refusals outlast a restart (D4), and the feed
takes up keys and tokens (D18).
Otherwise the page that overstated now says what the code does, or links to the one that has it. That settles where the
deadline ends and when the fence closes, what the log says, what a drop looks like, what counts as a write, polls
without a quorum, the margins on cuts, the longest hold, the read token, the upgrade's order and pause, writes during a
move, old folders, deleting by hand, the feed's gaps, and the first burst of denied writes.
The cost of a lost leader and the flood's tail (D8 and D21) stand in `docs/performance.md`, and the README repeats its
headlines.

## Test
None can hold prose to the code. `tools/check_links.py` checks the links that now stand in for repeats.

## Cost
None.

## Attempts
For D3, D5 and D7 the stronger statement can't be kept. A write in doubt is neither sent nor dropped, exception 10 is a
setting that users ask for, and two nodes that poll a line without ids get each other's answers.

A model then read the manual against every promise of 0.3.0. These now say less:

| 0.3.0 said | now | why |
| --- | --- | --- |
| Every repeat that isn't a resend is forwarded. | A repeat that can't be told from a resend gets silence. | A cost of bugs 1 to 7 and 91. The old rule confirmed commands that never ran. |
| A write that certainly didn't arrive gets exception 10. | Not if it may be a resend. | A cost of bug 4. Its original may have run. |
| A write waits up to 27 ms for its connection's polls. | It waits 5 ms for those of other registers, and longer behind slow commits. | A cost of bug 81. |
| With a source address, no failover waits for `transit_max_ms`. | A line without ids does. | A cost of bug 265. |
| Stations need no change. | One that speaks RTU must wait for each answer, and a watchdog should vary its frame. | Costs in availability, which the changelog names as steps of the upgrade. |
| An upgrade stops writes for under 2 s. | The last old node's stations wait 3 s. | A cost of bug 358. |
| `verify` exits with 1 for a folder that isn't intact. | It exits with 2 if the folder may have been copied while its node ran. | Bug 126. It never exits with 0 for one. |
| A late reply is never taken for another's. | `docs/devices.md` lists five exceptions. | Bugs 19 and 31, which are open. The old sentence was never true. |
