# 554: the alert for slow writes was wrong for long deadlines

## Found by
A model that had written none of the product, on commit ba558648.

## How it showed
With `deadline_ms = 400`, waits of 0.118 s gave a 99th percentile of 0.991 s, and `QgateWritesSlow` fired. With a deadline of 2 s it could never fire.

## Cause
The histogram's last bounds were 0.1 s and 1 s, from when every deadline was 50 ms. Prometheus interpolates within a bucket, and stops at the last bound.

## Fix
Twelve more bounds, up to the longest deadline. The old ones all remain.

## Test
`a_quantile_tells_a_quarter_of_any_deadline_from_two_thirds`.

## Cost
Twelve more series for each histogram. The alert still goes by a cell's longest deadline. A counter of the writes that waited for over half of their own would be exact, but would leave the percentiles in `status` wrong.
