# 2807: a controller that answers only its lost leader takes no more writes

## Found by
A model that staged public reports and a plant's commissioning against 0.6.0.

## How it showed
A mock sent all of a connection's segments to the hardware address that had opened it. After the leader's cable was pulled, no write ran.

## Cause
The successor needs the device's answer in order to reset the old connection, and can connect only from that connection's port.

## Fix
None for a device that also checks the number of a reset. [Supposed devices](../supposed-devices.md) has the options, and why WIZnet's chips are probably not such devices.

## Test
The case `controller_answers_a_lost_leader` is expected to show it. Its control takes any reset, and is served.
