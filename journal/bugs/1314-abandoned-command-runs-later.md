# 1314: a command that its station gave up can run up to 3 s later

## Found by
A model that read the journal and the manual for faults that they admit.

## How it showed
This is the rest of bug 90. `brief_cut_runs_abandoned` loses one packet, and the old command undoes a newer one.

## Cause
TCP's repeat of a lost segment looks like a first send. The node can tell only if a probe's answer shows the bytes missing in between.

## Fix
**None.** Bug 1322 closed three ways past the rule for cuts of over 300 ms.

## Test
`brief_cut_runs_abandoned` is expected to show its fault.

## Cost
None.

## Attempts
We put a connection in doubt as soon as any of its bytes were seen missing, and lost the first packet of 40 commands. Half of the stations gave up after 100 ms, and half waited.

| | abandoned, and ran | awaited, and ran |
| --- | --- | --- |
| as it is | 20 of 20 | 20 of 20 |
| with that rule | 16 of 20 | 15 of 20 |

It stopped few, and dropped as many wanted commands as abandoned ones, so we undid it. Probing every connection that writes, and carrying a doubt through a handover, weren't tried.
