# A rename before the first layout was not noted

## Found by
A model that was asked to break the first fixes.

## How it showed
Two controllers swapped names between an upgrade and the cell's next write, and `--changes` hid a change.

## Cause
The first layout never said that names had changed.

## Fix
It says so if the leader has seen them change since its start. And the first leader after an upgrade logs a layout at once, so a later restart can't hide a rename either.

## Test
`a_change_of_names_before_the_first_layout_counts` in `controllers/identity.rs`. The tests of `tests/node/released.rs` wait for that layout before they write.

## Cost
A rename before a new cell's first write is noted too.

## Attempts
A rename that comes with the upgrade itself can't be seen, since older chains don't say which device a name meant. Counting every upgrade as a rename would give every plant a false note.
