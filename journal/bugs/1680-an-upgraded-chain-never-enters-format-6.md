# 1680: an upgraded chain never entered format 6

## Found by
The model that fixed bug 1336, by reading, before any release had it.

## How it showed
It wasn't staged. A chain of 0.5.0 would have lacked all that a summary of format 6 knows: clocks that stepped back, forgotten processes and the ids of notes.

## Cause
That part begins with a chain's first record of format 6, and all such records were rare.

## Fix
A leader whose chain has none logs the note `upgraded`.

## Test
Each released version's folders must get that note once, in `crates/qgate/tests/node/released.rs`.

## Cost
One record for each cell.
