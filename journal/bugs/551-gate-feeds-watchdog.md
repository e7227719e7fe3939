# 551: the gate kept a drive running after its station had died

## Found by
A model that had written none of the product, on commit ba558648, with mock drives.

## How it showed
Directly, each drive stopped within its limit of 1.5 or 3 s. Through the gate it still ran after 8 s.

## Cause
The gate's connection outlived every station, and carried all their polls and its own reads.

## Fix
That connection now ends when the last station that depends on it has left. The first fix followed the last writer alone, which cost other stations writes and answers. [watchdogs.md](../watchdogs.md) has the design and its limits.

## Test
`model/watchdogs.rs` in the line's tests, the queue's tests, and the fault cases `gate_feeds_watchdog` and `screen_feeds_watchdog`.

## Cost
A device sees a new connection after its last writer has left. With `max_connections` of 2 or more, screens may use a second.
