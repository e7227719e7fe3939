# 1808: probes never cover a busy station without DSACK

## Found by
A model that had written none of the product, on real processes. 0.5.0 has it too.

## How it showed
A station without SACK polled a prompt device for 10 s with pauses of 2 ms or less, and answered every probe. It then sent a write into a cut of 1.4 s and gave it up, and the write ran. Pauses of 10 ms, or one of 0.5 s at the start, prevented that. A station whose connections each last under about 0.1 s has the same fault. The stack was Linux with options turned off.

## Cause
By reading: without DSACK, a machine is known to answer probes only after two idle rounds in a row on one connection. This station is never idle for so long, so its silence raises no doubt.

## Fix
Fixed. Silence is no longer excused, whatever is known of a machine, and answers are counted as bare segments, with no need of DSACK. [Its design](../a-write-proves-its-age.md) has the rule.

## Test
The case `busy_poller_without_sack_runs_abandoned` showed it on 0.6.0, and passes now.

## Attempts
The case's first form healed the cut 0.3 s before TCP's repeat, and the write never ran. Presumably an answer to a probe showed the missing bytes first. So the repeat must be about the first packet to get through.
