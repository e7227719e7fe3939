# 1515: a search that went on from another node lost its notes

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
It had all 3,002 lines and no note of a release.

## Cause
A block's gaps came after its entries, and a search resumes after its last entry.

## Fix
The gaps come first. The counts of a block that is begun again are taken only once.

## Test
The case `resumed_search_loses_its_notes`.
