# 2300: a very short `transit_max_ms` costs a slow device writes

## Found by
A model that gave the simulator's random seeds slow controllers.

## How it showed
A device takes 60 ms for a request, acknowledges after 40 ms, and has `max_in_flight = 4`. With `transit_max_ms = 1`, each write that was answered was followed by six probes, behind which the next writes expired.

## Cause
The write is unacknowledged at its deadline. Its hold then seems to end by time while it is still in flight, so the line drains the device as it does after a write on a former connection. We read that from the trace and the code, which the holds have had since 0.6.0.

## Fix
None. It needs a `transit_max_ms` below the device's answer time.

## Test
`so_it_does_if_the_network_is_said_to_keep_no_packet` is expected to fail, and its neighbour passes with the default. The seeds of `--slow` assume 100 ms or more.

## Cost
None.

## Attempts
None.
