# 2283: a cut in the handshake lets an abandoned first write run

## Found by
A model, as the second reader of [the assumptions](../a-write-proves-its-age.md#what-remains). 0.6.0 has it too.

## How it showed
A cut lost the handshake's last packet and the first write. The station gave up after 500 ms, as the default assumes, and kept its connection. The write ran after 840 ms.

## Cause
The cut passes for a round trip, which counts up to 300 ms and three times over. So the first write may be 1.3 s old. A distant or sleeping station's new write brings the node the same packets, but the node could refuse both, so this is a choice and no assumption.

## Fix
Round trips now get only the time that is left between four fifths of the timeout and one deadline before it. That is 50 ms by default. So no write leaves after its station has given up, if the timeout has six deadlines in it.

## Test
The case `cut_in_handshake_runs_abandoned`, and `no_round_trip_lets_a_write_leave_after_its_station_s_timeout`.

## Cost
These are the writes lost of 240, with the default timeout, on a loaded machine. A quarter each came on a kept connection, first on a new one, after a pause, and after a poll.

| station | before | the cap, with an early first probe | and with closer looks, as now | and with quicker retries | that, with 1,500 ms stated |
| --- | --- | --- | --- | --- | --- |
| Sleeps for 205 ms, and is awake for 20 | 0 | 0 | 0 | 0 | 0 |
| 307 and 20 | 2 | 21 | 5 | 0 | 0 |
| 307 and 2 | 2 | 72 | 59 | 37 | 0 |
| 410 and 20 | 37 | 83 | 64 | 26 | 0 |
| A round trip of 80 ms | 0 | 0 | 4 | 0 | 0 |
| 150 ms | 0 | 18 | 12 | 17 | 0 |
| 200 ms | 0 | 36 | 49 | 73 | 0 |
| 250 ms | 1 | 133 | 156 | 152 | 0 |

Each column is one run, and the third had the busiest machine.

`status` names each such host, with both `station_timeout_ms` and `unprobed_hosts`. The manual already asked for fifteen round trips in the timeout.

## Attempts
- A slow handshake may be a sleep, and the station is awake just after it. So the first probe now goes at once. That alone wasn't enough: the node looked for the answer only a whole handshake later. It now looks every 25 ms while a probe is open.
- Retries within 110 ms, whatever the round trip, served the dozing panels better. But twelve connections over 19,200 bit/s then filled their link in four runs of ten, against none of twenty without, so we took them out.
- We expected probes back to back to carry a station that is 200 ms away. They don't. By reading, each reply's acknowledgement makes the count of answers fall one behind.
- A cap at the timeout itself would have let a write in at 499 ms, and sent it up to a deadline later. It wasn't built.

Two cases had relied on the allowance. `planned_stop_drops_distant_writes` now states its stations' 5 s. `many_probes_fill_slow_link` still measures the probes under the default timeout, where its writes were now often lost. `probes_cost_slow_link_writes` has those writes, under the same limit of 640 ms as before and with twenty connections for twelve.

Another model then tried stations at a floating address, with the default timeout. They lost none of 454 writes at a round trip of 40 ms, 1 of 413 at 60 ms, and 18 of 676 at 80 ms, where 0.6.0 lost none of 353. With a fifth of the packets lost they lost 26 of 217, and with 1% none of 511. `status` named the host in each run with a loss. So the changelog's limit is 50 ms.
