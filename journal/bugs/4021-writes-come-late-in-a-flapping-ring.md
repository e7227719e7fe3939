# 4021: six writes came late in a flapping ring

## Found by
Models that had not written the product, testing 9187eef8.

## How it showed
Of 238,403 writes, 6 came 209 to 213 ms after their sending, though they weren't sent within a cut. 0.6.0 did the same.

## Cause
It isn't traced. TCP may have repeated them before they reached a node.

## Fix
It is open, and no fix has been tried.

## Test
It has none, and no line among the known issues.
