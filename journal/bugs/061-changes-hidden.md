# `--changes` hid real changes

## Found by
A model that tested the released program as separate processes, and had written none of it.

## How it showed
The last of 100, 200, 100 was hidden as a repeat when the 200 was a broadcast, had unit id 255, got exception 4, 5 or 11, or went under another name. An overtaken write did the same.

## Cause
An old value counted as certain unless something on a short list said otherwise.

## Fix
Unit ids 0 and 255 may stand for any unit, and make its value unknown. Only exceptions 1, 2, 3, 6 and 10 reject a write. No value is certain from an overtaken write to its mark, or across that mark or a change of names. A search of one unit notes the writes to unit 0.

## Test
`tests/audit/changes.rs`, and `searches_and_drafts_tell_of_a_change_of_names_and_of_no_other_change` in `tests/node/renames.rs`.

## Cost
`--changes` shows more writes, with `?` as their old value.

## Attempts
Letting every other unit id spoil a value would make `--changes` useless behind a gateway, so a device that ignores unit ids and is written under 1 and 2 still counts as two. A feed can't see a mark that is yet to be logged, so it may hide a repeat just before its `late` event.
