# 4340: three plants that 0.6.0 served need a setting

It is open. Each is the price of a rule that 0.7.0 added against wrong commands, and we know no fix that keeps that rule.

## Found by
A model that ran the tests of 0.6.0 on 0.7.0, in [bug 4004](4004-loosened-tests.md). Each test had been given the setting that cures it.

## What is known
| how it shows | the other history with the same packets | the setting | expected failure |
| --- | --- | --- | --- |
| A patient station can't repeat a command that took 1.5 s. | It timed out after 500 ms, and this is its retry. | `station_timeout_ms` | `unstated_timeout_swallows_repeats` |
| A patient station with one id gets no answer that takes 500 ms. | It timed out, and would take that for its next request's. | `station_timeout_ms` | `unstated_timeout_loses_polls` |
| A host that never gets probes loses its writes. | A cut has kept a command that it gave up. | `unprobed_hosts` | `unlisted_host_without_probes_loses_writes` |

The cases with the settings stay, since they guard bugs 477, 304 and 296.
