# 4397: the node's own flood of probes makes a false proof

## Found by
A model that reviewed the fixes of 4015, 4031 and 4032, on real processes.

## How it showed
A station sent 1,500 writes a second over 128 kbit/s. Up to 241 ran that it had given up, the oldest after 1.6 s. A capture showed about 300 answers to probes within 200 ms. 0.7.0 failed a similar run.

## Cause
The probes that hurry an acknowledgement had no bound, and the node remembers only 40. So the answers to those that it forgot passed for the answers to newer ones. That is inferred from the capture and the code.

## Fix
No extra probe leaves while 20 are owed an answer.

## Tests
`a_station_that_owes_many_answers_gets_no_extra_probes`. The run on real processes shows the bug only in some rounds, and takes over a minute, so it isn't a case.

## What it costs
Such a station's acknowledgement may come only after its own delay.
