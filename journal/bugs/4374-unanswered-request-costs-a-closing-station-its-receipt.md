# 4374: an unanswered request costs a closing station its receipt

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
A device ignored a poll. Two seconds later the station gave a dose, read the answer and closed, and its equal doses were dropped for a minute. 0.7.0 ran them.

## Cause
A close counts only if no request was sent while another lacked its reply, and an ignored request lacks it for good.

## Fix
None. A station's timeout is known only as a lower bound. A patient station that keeps several requests open sends the same packets when that poll times out and its close crosses the dose's answer, and its retry would run twice. The promise now states the condition that the simulator's checker already had.

## Test
`python3 -m tools.faults 4374` is an expected failure.

## What it costs
Such a station must stay connected for 0.6 s after a dose.
