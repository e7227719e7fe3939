# 2861: the tables of unsettled writes kept up to four times their room

## Found by
The simulator's `log_of_a_follower_that_catches_up_in_one_turn_is_bounded`, once loops had ceased to rest.

## How it showed
Its stations closed about 100 connections with answers still unconfirmed, which left 3,300 to 3,600 writes unsettled, against 1,900 with rests. We suppose that more writes ran, since the one controller was no longer held to a request in each 0.2 ms.
The leader then held 3.1 MB at rest, where `BoundedMemory` allows 2.1. The same cause had failed single seeds before.

## Cause
A table doubled, and shrank only below a quarter of its room. The leader's had 8,192 places of 160 bytes, and the summary's as many of 80.

## Fix
A long table grows by an eighth or by 1,024 places, and each compaction gives back what it doesn't need. The test and its limit are unchanged.
