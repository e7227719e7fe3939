# 1086: a replaced machine that runs on can halt a recovering node

## Found by
The simulator's checker `OneChain`, with `--scans` in the seed 907054197 of 17ab15cd. A model traced it.

## How it showed
A machine was replaced while it was only paused. One peer was then killed, and the other committed two records with the new machine. Both of those lost power, and the old machine woke.
The node that came back first halted. Nothing was lost: the other two went on with every record.

## Cause
It recovered by asking the killed peer and the old machine, which both lacked the two records. The old machine had answered as a full member, and had then begun to join afresh, which spared it the check of its id.
So the two passed for the whole cell, and a node halts if the cell's chain is shorter than what it knows to be committed.

## Fix
None. It is open, and costs one node until an operator acts. Switching a machine off for good before replacing it avoids it.

## Test
It has only that seed. A script with the same faults passed at 256 sets of moments and clocks, so we didn't keep it. It was not shown on real processes.

## Cost
None.

## Attempts
None was built. It would be worth trying not to count the answer of a peer that has since begun to join.
