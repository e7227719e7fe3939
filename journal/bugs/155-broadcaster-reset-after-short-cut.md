# A station that only broadcasts was reset after a short cut

## Found by
A model that was asked to break the first fixes.

## How it showed
Its path was cut for 1.3 s. Its broadcasts then flowed again, and the node reset it all the same.

## Cause
After a missed probe, the station must show that it hears the node. The kernel sends no keepalive while data arrives, and the node had nothing to send.

## Fix
The node sends such a station the probe with data that it sends to small stacks.

## Test
`a_station_that_sends_and_gets_no_answers_outlasts_a_lost_keepalive_probe`.

## Cost
The probe needs `CAP_NET_ADMIN` and `CAP_NET_RAW`. Without them the station is still reset.

## Attempts
None failed.
