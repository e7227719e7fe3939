# 4412: a slow controller that stays overloaded gets no write

## Found by
A model, in [the last check of 0.7.0](../check-of-0.7.0.md#a-slow-controller-that-stays-overloaded), once on each of two builds.

## How it showed
After a failover, a controller whose `timeout_ms` was too short for its `max_in_flight` served only polls whose answers came too late, for the run's last 20 s.

## Cause
It works off the requests of closed connections, and the gate kept giving its connection up and sending more polls on a new one.

## Fix
It is open, and none has been tried.

## Test
It has none.
