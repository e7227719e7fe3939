# 2800: a reset kills a device's server

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
A real jsmodbus server died as the cell started, under `doctor --node`, and when a writer left.

## Cause
Every socket to a device had a linger of zero, and `doctor` tried a takeover by resetting a connection.

## Fix
Connections end in the ordinary way unless a write is open. [A polite client](../a-polite-client.md) has the exceptions.

## Test
`kernel::closes` and `model::manners` in `qgate-device-io`.
