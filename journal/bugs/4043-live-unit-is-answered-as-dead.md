# 4043: a live unit's sound polls got exception 11

## Found by
A model that staged public reports against 0.7.0, on real processes.

## How it showed
One screen kept asking a unit for registers that it ignores. Another screen got 1 of its 20 polls of that unit.

## Cause
Each exception 11 counted against the unit, and the next try went to whichever poll came first.

## Fix
A failure counts against its poll. It counts against the unit only if the unit has answered that very poll, or has answered none, and then a single poll's failures shut out no other. The next try was kept for a poll that the unit had answered, or had never failed, until [4381](4381-replaced-unit-stays-dead.md).

| option | verdict |
| --- | --- |
| Count only the unit's last answered poll | In a cycle that one fails last, so a dead unit with ten blocks would cost twenty waits in place of two. |
| Judge each poll by itself | Ten waits for each back-off, and none for a station that reads ever new addresses. |
| **Remember which polls each unit of a gateway answers** | Chosen, and the only one that was built. |

## Test
The fault case `live_unit_is_answered_as_dead`, and `polls_that_a_live_unit_ignores_cost_its_other_polls_nothing` in the line's model.

## Cost
One look-up for each answer, on a line with several units. A unit that has failed two different polls and answered none still counts as dead, until a sound poll has had its try.
