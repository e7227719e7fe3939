# 2220: `verify` blamed a key for sound copies that were taken one after another

## Found by
A model that tested the fix of [bug 1363](1363-verifiers-pass-edited-copies.md).

## How it showed
Three running nodes' folders were copied 0.2 s apart under load. `verify` exited with 2, and said that the last copy's end may have been added with its key, or that a disk was replaced. 0.6.0 had called such copies intact.

## Cause
With all three folders, an end that only one has is `NOT PROVED`. The last of three copies has such an end.

## Fix
The verdict stays, since those are the same bytes as an invented end. The message now names this cause, and the manual and the changelog say to check running nodes' folders in place.

## Test
`an_end_that_was_invented_with_one_nodes_key_is_not_proved` has those bytes.
