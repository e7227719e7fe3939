# 296: where probes get no answer, a station's first writes are dropped with no fault

## Found by
A model that was asked to break the fix of bug 90, on real processes.

## How it showed
A station lost its first three writes where the nodes reached it by a rule for their source address, and where it discarded segments without a timestamp.

## Cause
The node assumed that a machine answers probes until three silences had shown otherwise. And a probe was routed without its source address.

## Fix
Silence counts only from a machine that has been seen to answer a probe. A probe's socket is bound to the connection's address.

## Test
`ignored_probes_drop_writes` in `tools/faults/cases` was seen to fail before the fix and to pass after it.
Before the fix, each of 16 rounds lost a write. A loss is excused only in a round in which another host's polls showed a stall of 150 ms.
A second model read that excuse, and found the case stricter than before, as for [bug 295](295-closing-in-turn-drops-writes.md). The program from before the fix failed it in 3 of 3 runs.

## Cost
A machine that ignores the probes has only the rule for long cuts, and nothing reports that.

## Attempts
I had made answering the default, for fear that a busy machine would never be seen to answer. Its reports of duplicates show that even then.
The first probe then went out at once, even on a connection that had just been handed over. `an_idle_station_keeps_its_connection_through_a_rolling_restart` failed in 3 of 9 runs, most likely because the answer went to the former holder. Such a connection now waits 150 ms.
