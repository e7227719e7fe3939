# 4381: a unit that came back with other registers stayed dead

## Found by
A model that reviewed the fix of 4043, on real processes. No release had the bug.

## How it showed
An old screen kept asking for registers that a replaced unit lacked. A second screen got 0 of 200 sound reads, and none reached the gateway.

## Cause
Each try of a dead unit was kept for a poll that it had once answered, however often that poll had since failed.

## Fix
The tries go round the polls. After one that the unit has never answered, the next is kept for one that it has.

| option | verdict |
| --- | --- |
| A poll that has failed loses its preference | Once all have failed the first in the cycle takes every try, as in 4043. |
| A plain round | Reads of ever new addresses would take every try. |
| **A round, with every second try for a known poll** | Chosen, and the only one that was built. |

## Test
`a_unit_that_is_back_with_other_registers_is_served_though_its_old_polls_go_on` and `reads_of_ever_new_registers_take_only_every_second_try_of_a_unit` in the line's model.

## Cost
A unit that returns can wait one back-off longer if stations also ask for registers that it lacks. A replaced one waits up to two for each poll that it lacks.
