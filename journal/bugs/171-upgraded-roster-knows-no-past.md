# 171: An upgraded plant has bug 15 until init runs

## Found by
A model that had written none of the product, as it tried the fixes for operators. The cause is its reading of the code,
and no second reader has checked it.

## How it showed
Bug 15 came back in a plant that was upgraded from 0.3.0.

## Cause
The roster of 0.3.0 does not say which cells have run.

## Fix
Open in the code. The changelog has `qgate init` as an upgrade step, which teaches the roster.

## Test
None yet.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
