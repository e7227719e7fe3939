# 205: `--changes` hides writes that did change a register

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
With no fault, the search and the feed left out a write as a repeat in four cases. The device had clamped the earlier value and said so, had taken
fewer registers than it was sent, had had a logged read that clears the register, or had had a vendor's command.

## Cause
Any answer that was no exception made a value certain, and a command that didn't decode as a write was passed over.

## Fix
Only the answer that the specification gives makes a value certain. A logged read ends the values that it reads. A command of unknown effect ends all
values of its unit, unless it was dropped or rejected.

## Test
`an_old_value_ends_with_an_odd_answer_a_logged_read_or_a_command_of_unknown_effect` failed without the fix, and passes with it. The finder's script
passes.

## Cost
A controller that often gets a vendor's commands shows more repeats.

## Attempts
Treating a vendor's command like a release would have been one line. But it would end the values of every controller in the cell, even if the command
was dropped.
A search with `--register` at first still passed such commands over, since its filter went by the addresses written. A second tester showed that, and the test now covers it.
