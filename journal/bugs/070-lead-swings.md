# 70: two nodes hand the lead to and fro

## Found by
A model that had written none of the product, on commit 49e09ef.

## How it showed
With no fault, a screen began to poll through a third node. The cell had up to 1,195 leaders in a second, and lost
writes as `held`.

## Cause
Each node takes in its peers' loads when it measures its own, once a second, so two nodes judge from different seconds.
The first in succession saw the stations on the other, and the other saw no reason to keep the lead from the first. The
margin between the two thresholds assumed one view.

## Fix
A node that has handed the lead over does not do so again for 2 s, which is two measurements, for the sake of load or
succession. Reasons that follow from a fault are not delayed.

## Test
`the_lead_does_not_swing_when_the_load_shifts`, in the simulator's `health.rs`, allows four handovers and saw 62.

## Cost
The lead can stay 2 s longer on a node that relays most of its requests.

## Attempts
I first thought of a least tenure for every new leader. That would also have delayed the lead's return after each
failover, which has nothing to do with the swing.
