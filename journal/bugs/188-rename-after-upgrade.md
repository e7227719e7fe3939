# A rename before the first layout was not noted

## Found by
A model that was asked to break the first fixes.

## How it showed
Two controllers swapped names between an upgrade and the cell's next write, and `--changes` hid a change.

## Cause
The first layout never said that names had changed.

## Fix
It says so if the leader has seen them change since its start. And the first leader after an upgrade logs a layout at once, so a later restart can't hide a rename either.
That layout says that the names before it are unknown. This ends the old values of `--changes`, and gives no note.

## Test
`a_change_of_names_before_the_first_layout_counts` in `controllers/identity.rs`. The tests of `tests/node/released.rs` wait for that layout before they write,
and expect the first write after it to have no old value. That failed for all three releases without the fix.

## Cost
A rename before a new cell's first write is noted too. After the upgrade, `--changes` shows the first write to each address, with `?`.

## Attempts
A rename that comes with the upgrade itself can't be seen, since older chains don't say which device a name meant. Counting every upgrade as a rename would give every plant a false note, so at first we left it, and `--changes` could still hide a write.
The mistake was to have one flag for two things. Old values need proof that the names stayed, and the note needs a sign that they changed. A search by name across the upgrade has no note, just as across any rename under 0.3.0.
