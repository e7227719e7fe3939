# 3160: a write lies in a gateway that is still waiting for a dead unit

## Found by
A model that traced the slow requests of a screen and a writer behind mbusd.

## How it showed
With the default `timeout_ms`, a write to a live unit ran a second late and got no answer. Its station's resends were held back, and it failed after 12 s.

## Cause
The line gave up a dead unit's poll before the gateway did, and took the connection for free.

## Fix
A poll [waits for the gateway's exception](../bad-polls-and-dead-units.md#with-the-default-timeout). That can't cover the first poll at a gateway that isn't declared, or that waits for over 3 s.

## Test
`no_write_lies_in_a_gateway_that_waits_longer_for_a_dead_unit_than_the_line_would`.

## Cost
A declared gateway that gives no exception holds its line for three timeouts, once under each leader.
