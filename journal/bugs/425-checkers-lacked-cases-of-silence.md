# 425: The simulator's checkers flagged lawful runs, and the manual lacked a case

## Found by
The simulator, in the seeds below. A model traced them.

## How it showed
| seed | what happened |
| --- | --- |
| 700432400, 810002637, 810063618 | A node had no quorum, and gave silence to a write that had run. The retry got that write's answer. |
| 700284916, and 700095572 with `--scans` | The lead moved because a controller was out of reach, and a write got silence. Its retry was dropped as `duplicate`. |
| 700260820 | A floating address moved under a write, so its node kept the answer back. Its retry, behind new requests, was dropped as `duplicate`. |
| 700218788 with `--scans` | A node was isolated for 308 ms by the record, and was back after 21 ms. It answered a write, and a repeat ran. |
| 700030383 with `--no-ids` | Two cells' leads returned one after the other, and each return shut its lines for `transit_max_ms`. |

## Cause
The manual says that a frame may be a resend if its node "had a change of leader or no quorum, and then sent no answer". `OnlyResendsAbsorbed` knew only the lack of a quorum, and only for drops.
Neither the checker nor the manual's list had the answer that a node keeps back, though that is how [bug 387](387-kept-answer-not-owed.md) was fixed.

In the simulator a link's latest cut says when it is back, which scripts use to mend one. `ResendsRunOnce` went by the span that the first cut was meant to have.
`Progress` waits until all cells serve at one moment, and allowed for only one cell's change of leader.

## Fix
The manual's list has the answer that is kept back. The checker uses one function for drops and answers alike, and each new case needs the original to have got silence. It has no case for a late answer, which no seed has needed.
An isolation that a later cut has ended is no loss. `Progress` allows the wait once for each cell whose lead has moved, so a plant of one cell has the same limit as before.

## Test
`change_of_leader_makes_a_repeat_a_resend_only_if_the_write_then_got_silence` shows that the checker still fails if the write was answered, or the change came later. The seeds passed with the fix.
A second model read the change. The checker is wider than it was, by those cases alone, and the rule that one run confirms one command is untouched.

## Cost
None. The product is unchanged.

## Attempts
We first had a short cut leave a longer one in force. Two scripted tests rely on the mending, so we took that back.
An earlier guess blamed seeds 700260820 and 700284916 on an answer that was late. No answer in them was.
