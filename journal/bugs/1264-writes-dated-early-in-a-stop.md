# 1264: a write is dated up to 2 ms early during a planned stop

## Found by
[The second check of 0.5.0](../check-of-0.5.0.md#the-second-check), which allows 1 ms.

## How it showed
Of 3.2 million writes in two rounds, two were dated 1.3 and 1.8 ms before they were sent. Both came to a floating address whose holder was being stopped, and both were forwarded in time.

## Cause
It isn't traced. A write that moves with its address may get a cautious time.

## Fix
None.

## Test
None in the repository.
