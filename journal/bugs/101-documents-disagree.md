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
