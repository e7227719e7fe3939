# 4055: reports, exports and searches vouch for a time when a controller was absent or bypassed

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## How it showed
A later rename made an absence guarded. A sealed export and a plant without revisions had no note of one. `--last` and `--start` said nothing of an open bypass, and `/api/log` dropped the notes on lapses. When the only node that heard a spare stopped, its peers logged "guarded again".

## Cause
Absences were worked out in three places, two of them from today's names. The check for an open lapse needed a search to have times. Three kinds of note counted as hints. Two nodes' evidence that the controller was isolated ended a bypass, though it had never left.

## Fix
- `guard/absences.rs` follows each controller through the revisions once, or else goes by the layouts. Reports, searches and exports all ask it.
- Exports and searches by index share `open_at`, which takes the time from the first record.
- Without `partial=true`, the API refuses an answer with a note on any lapse or break, as it did for a release.
- While a peer is away, a node ends a bypass that it hasn't seen only if it missed the controller on the isolated side meanwhile.

The design was to log absences in the chain. The revisions already show them, also for the seven released formats, so the readers' one function came first. No record was added. So a search of a copy that lacks the beginning of an absence, and has no archive, still has no note of it.

## Tests
The cases `later_rename_makes_an_absence_guarded`, `sealed_export_hides_an_absent_controller`, `search_misses_an_absence_without_revisions`, `newest_lines_hide_an_open_bypass`, `http_search_drops_its_notes` and `lost_witness_ends_a_spares_bypass`. The model's `remove_belt`, and its check that the API refuses whenever the command has a note.

## What it costs
A program that asks `/api/log` about a time with a break, a bypass, an absence or a passed connection must add `partial=true`.
A spare's bypass stays open until all three nodes are back. So does one that only an absent node heard, if the others have no path checks or have restarted since.
