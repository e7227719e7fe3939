# 2241: `status` had no cure for a command that `run_once` held back

## Found by
A model that tested the rules for receipts on real processes.

## How it showed
Thirty programs with a fixed id ran 52 of 150 equal doses, and a UDP station that had only just begun to poll ran 1 of 4. `status` named `repeat_window_ms = 0`, which `run_once` ignores, and a `station_timeout_ms` that was too short to help.

## Cause
The advice on duplicates was written for other addresses. [The losses themselves are needed](../receipts-and-spent-ids.md#what-it-costs).

## Fix
It now says that such programs must take turns, and what a UDP station needs.

## Test
The case `status_has_no_cure_for_run_once`.

## Cost
None.
