# 4075: `doctor` writes harmful settings, and fails sound gateways

It is open, and no fix has been tried.

## Found by
Models that had written none of the product, on real processes of 0.7.0.

## What is known
| how it showed | cause | a likely fix |
| --- | --- | --- |
| For a device that takes four connections it writes `max_connections = 4`. Without a source address, no write runs after a pause of the leader. | `judge` in `controllers/fit.rs` advises the measured count itself. | Advise one less. |
| It writes `max_connections = 1` in a cell without a source address, and `init` then refuses the file. | `update` checks only what a node would run. | Apply `init`'s checks. |
| A gateway that gives no exception 11 is called hung. | `let_leader_time` reads unit 247 as a station, and the leader is judged right afterwards. | Follow that read with one of a live unit. |
| "A dead unit would hold its line for 0 ms", at a gateway with a list of units. | `judge` in `gateway.rs` believes any time. | Take a short wait for unknown. |
| A gateway without unit 1 fails for good, and a plain run holds its line for 2.1 s. | `Clients::read` always asks unit 1. | Take a live unit from the leader, and name `probe_unit`. |

## Test
`doctor_writes_a_file_that_init_refuses` is expected to fail. The first row is worse, but its case showed in only 2 of 3 runs on a busy machine.
