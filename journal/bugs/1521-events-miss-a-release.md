# 1521: a search for events missed a release that was logged later

## Found by
A model that had written none of the code, on real nodes of 0.5.0.

## How it showed
It gave an empty table and no note.

## Cause
Only a search for writes looked for notes outside its times.

## Fix
One for events does too.

## Test
The case `search_for_events_misses_a_release`.
