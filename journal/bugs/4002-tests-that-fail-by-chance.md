# 4002: tests that fail by chance

## Found by
A model that had not written the product, testing 9187eef8.

## How it showed
Two failed on a busy machine, and five more could by reading.

## Cause
| test | cause |
| --- | --- |
| `a_busy_loop_gets_its_own_thread_back…` | Its model of a loop took two orders in one turn, so the second never saw the parting. The work after 0.7.0 had mended that. It then passed 400 of 400 runs, with 100 at a time on two cores. |
| `spared_probe_drops_next_write` | It shut down the last connection, which can be a follower's try. Starved nodes also missed its deadline. |
| `flapping_link_runs_abandoned` | A poll's late answer could pass for the write's, and its dial caught only a timeout. |
| `held_frame_shifts_pipeline` | The device answered after 0.5 s, whether or not the case had sent its second frame. |
| `slow_answer_confirms_successors_write` | It has 0.4 s of slack. |
| `each_host_checks_its_own_cells…` | It needed one forwarded write in one second at a deadline of 50 ms. |
| `no_takeover_or_move_of_an_address…` | It can meet a late write after a move, which is bug 4011. |
| `a_deaf_node_or_a_flapping_link…` | At loads of 140 and more, the stations stayed out for 2.5 to 3.4 s. |

## Fix
The first five now wait for their condition or take priority, with the same verdicts. The test of hosts runs for 3 s with a deadline of 500 ms, since it is about merging reports.

Four more failed once each at loads of 100 to 300, in the first runs of the merged fixes:

| test | what we know |
| --- | --- |
| `the_console_names_the_setpoints…` | It read one node's metrics once, just after the page had the news from another. It now waits for them. |
| `limits_are_reported_tried_and_enforced…` | One write got exception 10, which a starved node gives. It passed 4 of 4 afterwards, and is unchanged. |
| `a_takeover_is_finished_though…` | An idle connection got no reset in 20 s. We didn't trace that. It passed 4 of 4 afterwards, and is unchanged. |
| Three of `field::handover` and `rollout` | They allow no dropped write, and passed at lower loads. |

In the first full CI, `many_connections_lose_slow_link` came to no verdict. It expects the probes of 40 connections to fill a link, and they had filled it before the last was made. That now counts as its fault. We didn't measure whether 4015's further probes make that likelier.

So the tests still depend on a machine that isn't starved, and the deaf node's outage is untraced.

## Test
Those tests.
