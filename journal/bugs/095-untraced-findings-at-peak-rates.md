# 95: findings of the checker at peak rates were never traced

## Found by
A model that read the journal of commit 49e09ef for failures that had never been traced.

## How it showed
Two disturbed runs at peak rates had 1 and 42 findings, whose kind was not kept. In another, one write was dated 200 ms
late and forwarded.

## Cause
Unknown. Late arrivals, as in bug 89, are suspected.

## Fix
None. Those loads have not been run again with the findings kept.

## Test
None. Three runs of a hall's flood, and six with faults, were clean on d394401, but that is a tenth of those rates or
less.

## Cost
None.

## Attempts
Not attempted yet.
