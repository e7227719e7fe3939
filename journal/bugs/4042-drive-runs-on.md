# 4042: a drive ran on after its commander was gone

## Found by
A model that tested 0.7.0's connectors on real processes. The simulator's new model of a watchdog found the last row.

## How it showed, and why

| it showed as | cause | fix |
| --- | --- | --- |
| The gate's probe fell into the silence of `watchdog_ms`, which never came again. | The cell timed that silence by the requests that it let in, and didn't know of the line's own. | The device times it from the last request or reply on the wire, and the line sends nothing in it. |
| A node without a quorum polled on over the connection that had written. | Each change of route forgot the writers. | They are followed for as long as that connection is open. |
| A commander lost its rights, left, and the drive ran on. | A writer that may not command was forgotten. | Only a change of `commanded_by` relieves it. |
| The stop came up to 6 s after twice the watchdog's time. | With the commander gone, the lead moved to the screen's node, and the successor began the silence anew. | The lead makes no move by choice while a commander is missed. |

Without `watchdog_ms`, the probe that follows a hang-up now waits for a station's request, unless that could cost a write ([4382](4382-first-command-waits-for-a-probe.md)).
`device/src/line/unasked.rs` states what a line may do of its own accord. We weighed sending no read at all unless a request waits. The first write after any fault would then wait for up to three probes, and expire at a slow device.

## Test
The fault cases `probe_feeds_a_watchdog_in_its_silence`, `lone_node_feeds_a_watchdog` and `drive_outlives_a_station_that_lost_its_rights`, and the simulator's `watchdogs`.

## Cost
A cell can stay on a lesser node for twice a watchdog's time. A planned stop or a failover in the silence still begins it anew, 3 s later.
