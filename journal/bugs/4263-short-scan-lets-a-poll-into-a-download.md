# 4263: one short scan let a poll into a download

## Found by
The model that changed the trial, as it traced mixed lots in the recipe's script. 0.7.0 has it too.

## How it showed
On one connection, at a scan of 40 to 60 ms, a download now and then lost its ninth or tenth write.

## Cause
Polls kept out of a download only while the shorter of the last two answers was too long for a write. After one short scan, a poll took its turn after eight writes, and met a long one.

## Fix
They go by the longest answer of late.

## Test
`a_short_scan_lets_no_poll_into_a_download`.

## Cost
At such a device a poll can wait out a whole download, as it already did at a slower one.
