# 2803: one screen's bad poll drops other stations' writes

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
A device with `settle_ms` closed on a read that it lacks. A writer lost 8 writes in 20 s, and none by cable.

## Cause
The end of a connection was never held against a station's poll.

## Fix
Such a poll is held back after the second time. See [Bad polls and dead units](../bad-polls-and-dead-units.md).

## Test
`model::neighbours` in `qgate-device-io`.
