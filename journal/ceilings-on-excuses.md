# Ceilings on the simulator's excuses

## The problem
The checkers make about 30 excuses, and only two groups had a limit. A change that lost twice the polls behind "its controller was busy" would have passed.
Any change to the engine gives each seed another course, so a ceiling must leave room for chance.

## What to count
| measure | in part of the plain seeds | verdict |
| --- | --- | --- |
| Each time | One flood gave 361 of the 908 for "its id was in use". | One seed decides. |
| Seeds that need it | | It can't see more losses in seeds that have some already. |
| Each time, but at most three for a seed | | We took this. |

One ceiling for all kinds of seed would be the loosest kind's, so each kind has its own.

## The room
A ceiling is the measured count, a tenth more, five standard deviations of the difference between two runs, and 12. So 100 may become 242, and 1,000 may become 1,497. An excuse that a kind never needed gets 12, and so does a new one.
We compared three separate ranges of seeds for eight kinds, in both directions. The worst of 606 pairs used 53% of its room.

## What it doesn't cover
- A rare excuse can grow several times over before it meets its ceiling.
- Scripts, and the seeds of `tests/watch.rs` and `tests/revisions.rs`, have no ceilings.
- Tolerances that the census doesn't count, such as `error_of_wait` and `spans_a_loss`, have none either.
