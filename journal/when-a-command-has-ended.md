# When a command has ended

## The problem
`state` took any answer for proof that a write had run before the next. A paused leader can read an answer after its successor has written, so that is false (4054). The other holes were all commands that the list of stragglers didn't hold.

## Options
All but the last were rejected by reading, and were not built.

| option | verdict |
| --- | --- |
| The leader logs `Late` with `overtaken` for an inherited answer that it learns after a later write. | That record doubts every value of the cell, and counts as a late write. A killed leader's memo gives such answers after an ordinary restart, so one fault would cost all certainty. It also leaves old chains wrong. |
| Each state reads the minute before each of its values, as `--changes` does. | A state would need offloaded segments, and read a minute of records for each value. |
| Put all unended commands in the slots' stragglers. | `verify` works stored ledgers out again, so it would call every outline of 0.7.0 false. |
| **The reader goes by the place of the outcome's record.** | Taken. It needs no new record, so it also holds for old chains and mixed cells. |

## The rule
A command is known to have ended before a later one if its answer's record precedes that one, or if one leader sent both to one controller and never called the first in doubt. Exceptions 5 and 11 are no such answer. No device keeps a command for over a minute.
Only the addresses at which the two differ are doubted. A leader logs its outcomes before it hands over, so a rolling restart rarely leaves such a pair.

The new facts lie behind the ledger in an outline, where 0.7.0 ignores them. Unanswered writes stay in their slots, which a flood of them can't overflow.

## A wrong guess
I first had `--changes` forget the value of any write that may have been overtaken. An existing test showed that this loses a true old value once the answer has been logged. The doubt belongs to the writes in between.
