# 2940: a withheld acknowledgement is forgotten, and a write runs late

## Found by
The simulator's `--keep` seeds 21319, 935120551 and 7823, before the release. It needs `on_failover = "keep"`.

## How it showed
Writes ran 147, 129 and 50.1 ms after their stations could have sent them, against a deadline of 50 ms. No node had to fail.

## Cause
A second segment came after the node's read, and the filter dropped its acknowledgement. `Guard::allow` then covered the first segment, and cleared the filter's whole record.
When the second was noted, nothing seemed to be owed. If no reply followed, Nagle's rule kept the station's next write until a probe came, and that write looked fresh.

## Fix
The filter records which acknowledgement it has withheld. Until a limit covers that one, it stays owed and keeps its time.
Each time goes with its own bytes. Keeping the oldest one for as long as any are unread would put every saturated connection in doubt.

## Test
`a_withheld_acknowledgement_stays_owed_until_the_limit_covers_it` in `qgate-node`, in real kernels. The simulator's model of the filter has the same change.
We traced seed 7823, and its builder had traced 935120551. Other changes had moved all three seeds by then, so their passing proves nothing.

## Cost
One store for each withheld acknowledgement. A saturated flood may lose more writes, which we didn't measure.
