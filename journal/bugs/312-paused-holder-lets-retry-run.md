# 312: A pause of a floating address's holder lets a retry run twice

## Found by
A model that had written none of the product, as it tried the fixes for resends.

## How it showed
The holder was paused under a write, and the next holder reset the station's connection. A client that reuses its ids, or polls before it retries,
then had the write run twice in 7 of 10 tries. This is a part of bug 91.

## Cause
The old holder wakes, finds its own socket still open, and writes the answer into it. It reports that the station may have had it, and `may_be_retry`
then lets the repeat run.

## Fix
Open. An answer to a connection of an address's earlier epoch should count as not given.

## Test
None. The cases of bug 91 show its other parts.

## Cost
None, since the code is unchanged.

## Attempts
None was made.
