# 2142: the 99th percentile exceeded every wait

## Found by
A model that tried the console of 0.6.0 in a browser.

## How it showed
The Plant page gave 989.5 ms, where the slowest write had waited 830.

## Cause
It interpolated within a bucket of 250 ms.

## Fix
A quantile is the mean of its bucket. [The decisions](../answers-of-a-lagging-node.md) have the options.

## Test
`no_quantile_lies_beyond_the_durations_that_there_were`.
