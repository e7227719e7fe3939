# 4379: a panel's start is refused beside a distant writer that has just polled

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
With the default deadline and a server 20 ms away, 20 of 20 starts were refused that a panel sent just after the server's poll. 0.7.0 ran them.

## Cause
By reading, the probe's answer passes for the delayed acknowledgement of the poll's reply, and the next probe follows only after 10 ms and two round trips.

## Fix
None so far. We tried a second probe whenever the first is sent with a reply unacknowledged. 18 of 20 were still refused, so we took it out again.

## Test
`python3 -m tools.faults 4379` is an expected failure.

## What it costs
Such a plant needs a longer deadline.
