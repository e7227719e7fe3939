# 4370: a reply that the network delayed let a dose run twice

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
A poll took 380 ms, and a queue kept its reply for 140 ms. libmodbus timed out and was a reply behind, so it retried a dose that had run.

## Cause
A reply was taken to arrive within a round trip, unless TCP had repeated it. A delay of under 200 ms brings no repeat.

## Fix
At a controller with `run_once`, any reply that leaves with under 300 ms to spare must be seen acknowledged in time. The node asks for that acknowledgement at once, as it did for a write's answer. A reply with more time is late only by a delay that TCP's repeat shows.

## Test
`python3 -m tools.faults 4370`, and `station/tests/session/deliveries.rs`.

## What it costs
Each such reply costs a probe and a few looks at the socket. With a `station_timeout_ms` under about 400, that is every reply of that controller. We didn't measure it. On a path whose retransmission timeout exceeds 300 ms, a delay between the two is still unseen.
