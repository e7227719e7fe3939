# 98: an upgrade loses refusals, and the manual understates what a restore loses

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
An upgrade from 0.2.0 lost the records of up to 1,300 refused writes. Its steps left out the feed's machine. The manual
said that a restore loses only what came after the last run of `archive`, and it can lose 13 hours.

## Cause
Refusals waited only in memory, which is bug 38. The page on restoring was written before `archive` spaced out a quiet
cell's parts.

## Fix
From this release on, refusals are kept on the node's disk, so later upgrades keep them. The steps name the feed and the
witness, and the page gives the 13 hours.

## Test
Those of bug 38. An upgrade from 49e09ef under load, all together and one node at a time, kept every write once and in
order. The longest gaps were 0.64 and 0.15 s.

## Cost
None.

## Attempts
The nodes that an upgrade stops run the old release, so nothing in this one can save their refusals. The 13 hours were
not shortened: that is `archive`'s stated promise, and the other page was wrong.
