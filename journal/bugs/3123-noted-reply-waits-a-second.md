# 3123: a reply that was noted and never left waits for a second

## Found by
`stations.py` with `on_failover = "keep"`, in one of 24 reboots, before the release.

## How it showed
mbpoll timed out once, and from then on took each answer for its next request's. It reported them all as invalid.

## Cause
We infer this one, and captured nothing. The heir sent the last replies again only until it had its proof. In a hall, 106 of 168 connections were proved before the first such segment, by a probe's answer or a request.
A reply that the station lacked was then left to the heir's kernel, which knows no round trip and waits for a second.

## Fix
The heir goes on sending them until all are acknowledged. If they aren't within four fifths of the station's timeout, it resets.

## Test
`a_noted_reply_that_its_station_lacks_comes_with_the_takeover`.
