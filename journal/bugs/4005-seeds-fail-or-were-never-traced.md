# 4005: seeds fail or were never traced

## Found by
Models that had not written the product, testing 9187eef8.

## How it showed
Five of 75,800 fresh seeds failed: `--keep` 1770001886, 1770003783 and 1770003675, `--healthy` 1778000007, and `--fuzz` 1779002200. The simulator also never combined interlocks or `keep` with its other kinds, and lacked watchdogs, TLS and UDP.

## Cause
The first two were traced to the kind of 4011, the fourth to 1392, and the last to an overflow on an altered index. The third is supposed to be the checker's.

## Fix
It is open. The overflow is mended, `--interlocks` adds recipes to seven other kinds, and watchdogs have a model. None of the five seeds was replayed, and the million were not run. `--interlocks` 2043 and 11330 have since failed other promises, and aren't traced.

## Test
The open part has none.
