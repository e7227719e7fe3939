# 551: the gate kept a drive running after its station had died

## Found by
A model that had written none of the product, on commit ba558648, with mock drives.

## How it showed
Directly, each drive stopped within its limit of 1.5 or 3 s. Through the gate it still ran after 8 s.

## Cause
The gate's connection outlived every station, and carried all their polls and its own reads.

## Fix
That connection now stands for the station that wrote last. [watchdogs.md](../watchdogs.md) has the design and its limits.

## Test
`model/watchdogs.rs` in the line's tests, two tests of the queue, and the fault case `gate_feeds_watchdog`.

## Cost
A device that has screens gets a second connection, and sees a new one for writes after its last writer has left.
