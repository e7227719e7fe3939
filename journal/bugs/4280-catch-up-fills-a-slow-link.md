# 4280: a catch-up fills a slow link's queue

## Found by
A model that tested the store, as a lead: at 10 Mbit/s a catch-up cost the other two nodes' stations up to all their writes.

## How it showed
With each node's cable held to 10 Mbit/s, the source's queue had 23 ms of history, and up to 67.

## Cause
The history's send buffer was fixed at 64 KiB, which is 5 ms at 100 Mbit/s.

## Fix
The buffer follows the speed at which it has been drained, so that it holds a round trip and 5 ms. It begins at its least, and the old size is its most.

## Test
The case `catch_up_fills_a_slow_link`. It measures the queue, since lost writes would need a quiet machine.

## Cost
The sender writes in smaller pieces.
