# An RTU station got the answer to a poll that it had given up

## Found by
A model that tested 49e09ef.

## How it showed
A gateway restarted. The station timed out and asked for another register, and took the late answer to its first poll for that.

## Cause
A node sent each answer whenever it came. RTU has no ids, so a station takes any reply for that of its newest request.

## Fix
Each ticket carries its request's number on the connection, and an RTU station gets a reply only to its newest.

## Test
`an_rtu_station_is_answered_only_for_its_newest_request`, in `qgate/tests/node/dialects.rs`.

## Cost
An RTU station that sends several requests without waiting gets only the last answer. Its earlier writes are still logged and forwarded.

## Attempts
None failed.
