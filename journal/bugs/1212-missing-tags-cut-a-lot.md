# 1212: a missing list of tags cut a lot short

## Found by
A model that had written none of the code, on real nodes.

## How it showed
A node with a new disk lacked an earlier revision. Its report began the lot at the next revision, with no writes.

## Cause
A list that couldn't be had counted as one without a lot tag.

## Fix
The search refuses, so the command asks the next node.

## Tests
`a_lot_is_followed_through_its_controllers_new_name_but_not_past_a_missing_list` in `tests/audit/report.rs`.
