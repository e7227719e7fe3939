# 1643: a trial spreads to other halls

## Found by
A model that tested the operator's tools on real processes.

## How it showed
After `apply --hall`, another hall ran the trial's rules, and its station couldn't write. It came through a cell that had been removed long before, or with a new machine's bundle.

## Cause
A removed cell's nodes counted as peers, and `bundle` gave every node the newest revision.

## Fix
A trial is fetched only from nodes that share a listed cell. It now names its nodes, and any other node's bundle has the revision before it.

## Test
`a_trial_does_not_spread_through_a_removed_cell` and `a_bundle_for_another_hall_has_the_revision_from_before_the_trial`.

## Cost
`bundle` refuses a node outside the trial if no earlier revision has its key.

## Attempts
The tester proposed a warning in `bundle`. That would leave a broken machine without a bundle for as long as the trial lasts.

A second model found that `bundle` failed in the first trial after an upgrade, since it took the roster of 0.5.0's revision for unfinished. A signed roster is no longer checked.
It also found that a trial kept its first hall's nodes when it went on to a second hall. That now makes a new revision.
