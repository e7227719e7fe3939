# 312: A pause of a floating address's holder lets a retry run twice

## Found by
A model that had written none of the product, as it tried the fixes for resends.

## How it showed
The holder was paused under a write, and the next holder reset the station's connection. A client that reuses its ids, or polls before it retries,
then had the write run twice in 7 of 10 tries.

## Cause
The old holder woke, found its own socket still open, and wrote the answer into it. It reported that the station might have had it, so the repeat
counted as a new command.

## Fix
A node that wakes more than a cutoff after such a write came by a floating address keeps its answer back, and tells its peers that it is owed.
Since [bug 337](337-short-stall-discards-floating-answer.md), it first finds out whether the address has moved.

## Test
The case `paused_holder_lets_retry_run` failed without the fix, and passes with it. The finder's script passes with all three of its clients.

## Cost
If the address had not moved after all, that station got no answer to a write that ran. That became bug 337.

## Attempts
Sending the answer and calling it owed as well would keep that answer. But a repeat could then be confirmed from it, though the station had heard the
first.
