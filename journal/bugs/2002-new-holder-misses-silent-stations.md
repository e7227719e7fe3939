# 2002: a floating address's new holder misses that its stations are silent

## Found by
The simulator's `a_node_that_the_stations_cannot_reach_gives_its_first_addresses_back_and_gets_no_more`, on the prototype of [the rule that proves a write's age](../a-write-proves-its-age.md). No release had it.

## How it showed
A node that the stations couldn't reach kept each address for 4.5 s in place of 0.7 s, and was given six in place of two.

## Cause
Silence counts only from a station that has answered a probe, and a connection that changed nodes forgot that it had. By reading, a holder whose stations may only read noticed nothing either, since those got no probes.

## Fix
The snapshot of a session says whether it has answered. One connection of each host that only reads is probed at a floating address.

## Test
That test, and `within_the_budget_all_that_may_write_are_probed_and_one_reader_of_each_other_host`.

## Cost
Six probes a second for each such host.

## Attempts
None failed.
