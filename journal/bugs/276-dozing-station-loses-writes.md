# 276: a wireless panel that saves power loses writes with no fault

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A panel collected its frames only at every second or third beacon, and lost 40 to 83% of its writes.

## Cause
An answer vouched only for the time of its probe, so a silence of 150 ms could pass for one of 300. And each late answer reset the count of silences.

## Fix
The rule for dozing machines is gone, with its excuse. A sleep of 307 ms is now within the limit, the first one included. A panel that sleeps for longer must state its `station_timeout_ms`, and `status` names it until it does. [Its design](../a-write-proves-its-age.md) has the figures.

## Test
The case `dozing_station_loses_writes`. The unit tests went with the rule.

## Cost
A panel that sleeps for a second loses four writes in five until its timeout is stated.

## Attempts
None failed.
