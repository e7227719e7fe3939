# 320: A station without ids falls behind after a missed poll, or a pause under a write

## Found by
A model that had written none of the product, as it tried the last fixes at the gate.

## How it showed
libmodbus read the previous register's value for good in three more cases. A unit missed one poll and rejected the probe, the station's node was
paused under a write, or the other two were.

## Cause
The fix of bug 304 counted a standstill only while the line was down or taken over, but a lost answer shuts it too. The fix of bug 309 covered neither
writes nor a leader that keeps its route without a quorum.

## Fix
A poll that ends unanswered marks its line as possibly shut for four `timeout_ms`. A write's answer is kept back by the same rule as a poll's, and the
quorum's return counts like a new route.
[One rule](../late-answers.md) has since replaced this.

## Test
The case `paused_node_confirms_late` failed without the fix, and passes with it. The other two parts have only the finder's script, which failed and
now passes with all three faults.
At first the case's device answered only once the node had woken, so the whole delay was the device's. It now answers at once.
A second model read that change. The program from before the fix still failed the case in 3 of 3 runs.

## Cost
On a line with a dead unit, such a station loses the polls that wait out its silences. After such a pause it gets no answer to a write that ran.

## Attempts
This is the fourth change to the rule of bug 249, each for one more place where a request can wait. A single rule would need the time that a request
spent at the device, which only the line knows and no reply carries yet.
