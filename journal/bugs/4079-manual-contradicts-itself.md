# 4079: the manual contradicts itself

## Found by
Models that had not written the product, testing 9187eef8.

## How it showed
It did so in 17 places, and some of its steps can't be followed.

## Cause
We haven't looked into it. The pages have been rewritten in part since, and nobody has counted again.

## Fix
It is open, and no fix has been tried.

## Test
It has none, and no line among the known issues.
