# 4078: the console and `status` say false things

## Found by
Models that had not written the product, testing 9187eef8.

## How it showed
They misstate controllers, headroom and rates.

## Cause
We haven't looked into it.

## Fix
It is open, and no fix has been tried.

## Test
It has none, and no line among the known issues.
