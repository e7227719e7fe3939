# 427: a search left out a renamed station's earlier writes in silence

## Found by
A model that had written none of the product, on real processes.

## How it showed
A station wrote three times, was renamed, and wrote once more. `--station` with the new name printed one write and no note, and `/api/log` gave that as whole.

## Cause
A record with another station's name counted as a plain miss, even if its host is the wanted station's today. Controllers already had such a check.

## Fix
The search also carries the station's present hosts. A write from one of them under another name is counted among those that can't be told.

## Test
`a_station_is_found_by_the_name_that_it_had` expected a note for one write of four from the station's host. It now expects all four, fails without the fix, and passes with it.

## Cost
A search by name also gets the note when a host has really passed from one station to another. A search by address has none.

## Attempts
We didn't show such writes as matches, since the host may have been another machine then.
