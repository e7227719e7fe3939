# 4342: a leader that wakes at a bad moment costs the next write

It is open, and no fix has been tried.

## Found by
A model that ran the tests of 0.6.0 on 0.7.0, in [bug 4004](4004-loosened-tests.md).

## What is known
| the pause | writes lost in the simulator | cause, by the earlier tests' comments |
| --- | --- | --- |
| 19.5 to 22 ms, with a source address | 24 of 600, all under 19.8 ms | It wakes amid the election, logs the write itself, and must then drop it. That is the cost of [bug 250](250-woken-leader-costs-next-write.md). |
| 42.5 to 43 ms, without one | 7 of 600 | Its word and three probes come too late to end the hold. |

## Test
`leader_that_wakes_amid_the_election_costs_no_later_write` and `leader_that_wakes_within_43_ms_costs_no_later_write` each search 1,000 seeds, and are expected to fail.
