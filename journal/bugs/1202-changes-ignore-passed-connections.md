# 1202: `--changes` ignored passed connections

## Found by
A model that tested real processes, with no fault.

## How it showed
A tool changed 180 to 260 through a passed connection, and a station later wrote 180. `log --changes` hid that write as a repeat, with no note.

## Cause
Neither `opened` nor `closed` ended the old values.

## Fix
Both do, if the connection may set values. A `closed` record now says so itself, since its `opened` may lie weeks back. If all of them counted, a controller that asks for the time each minute would bring every repeat of its cell back that often.

A repeat of a write while one connection stays open is still hidden. A search of such a time notes the passed connection.

## Test
`a_passed_connection_ends_the_old_values_unless_it_only_asks_the_time`
