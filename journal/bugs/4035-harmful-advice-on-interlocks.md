# 4035: `doctor` guarded the release of a pulse, and an alert advised a start that had run

## Found by
Three models that tested 9187eef8.

## How it showed
For a station that starts with a pulse, `doctor` advised `start = "coil 7 value 0"`. The mixed lot then started, and the coil stayed set.
`status` went on saying "write these setpoints again, and then the start" after that lot had started, or said so again after a node's restart.

## Cause
`doctor` took a download's last write for its start. The chain remembered only that some start had once been refused, and the alert went by all interlocks and all unit ids.

## Fix
`doctor` takes the first of the last writes to one address, and always advises values that leave out 0. If that first value is 0, it can't tell which starts, and says nothing.
The chain keeps each refused start with its unit and its recipe, until a start of that recipe runs. The alert names what that very start would lack, whose writes those were, and what to change. A cell of level 7 has no such record, and keeps the coarser alert.

## Test
`python3 -m tools.faults 4035`, and `a_refusal_names_what_its_own_start_lacks_until_such_a_start_has_run`.
