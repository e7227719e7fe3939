# 2802: an idle controller on uIP is reset every 5 s

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
Real uIP kept a direct connection, and lost the gate's.

## Cause
It ignores empty keepalives, so the kernel took it for lost.

## Fix
An ignored keepalive is repeated with a byte. See [A polite client](../a-polite-client.md).

## Test
`an_idle_connection_lasts_though_the_device_ignores_empty_keepalives`.
