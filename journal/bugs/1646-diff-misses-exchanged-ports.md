# 1646: `diff` misses a loss when two ports are exchanged

## Found by
A model that tested the stations' side on real processes.

## How it showed
Two controllers with floating addresses exchanged their ports. A station that wrote at a node's port was then denied, and `diff` had named no loss.

## Cause
It matched each controller with one successor, and preferred the floating address to the port.

## Fix
It judges by every controller that has either.

## Test
`an_exchange_of_ports_narrows_rights_even_if_the_floating_addresses_stay`.

## Cost
`diff` can name a loss for a station that uses only the unchanged one of the two.

## Attempts
None.
