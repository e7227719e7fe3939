# 176: A bad sector in known-keys or the roster stops a node

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
With an unreadable sector in `known-keys` or `roster`, the node did not start.

## Cause
Both are loaded with `fs::read`, not with `durable::salvage`.

## Fix
Open. Try salvaging both files, without letting a node forget a retired key or a moved cell.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
