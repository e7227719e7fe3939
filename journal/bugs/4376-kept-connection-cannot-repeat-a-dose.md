# 4376: a connection that was kept through a failover can't repeat a dose

## Found by
A model that reviewed the new rules of 0.8.0 before their release.

## How it showed
With `on_failover = "keep"`, an idle connection outlived its node. Six seconds later one of three equal doses ran. 0.7.0 ran all three.

## Cause
The former holder may have sent replies that its notes lack, so an heir never knows that the station is in step. It closes the connection only once that has repeated a dose.

## Fix
None so far. Keeping no connection at a controller with `run_once` would cure it, but takes `keep` from that controller's screens too.

## Test
`python3 -m tools.faults 4376` is an expected failure.

## What it costs
The first dose that such a connection repeats is held back for a minute.
