# 2801: a failing device is dialled 140 times a second

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
A device that closed each connection for 3 s got 274 of them.

## Cause
The pause was a sixteenth of the outage, and each of three leaders began it afresh.

## Fix
The pause is twice the outage once the device has answered. See [A polite client](../a-polite-client.md).

## Test
`a_failing_device_is_dialled_no_faster_than_by_a_station`.
