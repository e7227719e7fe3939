# 1394: marks, reasons and notes give false warnings

## Found by
A model that read the journal, the manual and the tests of 0.5.0.

## How it showed
Timely writes are marked `late` or `overtaken`. A drop is blamed on the controller when a node or a link caused it. After `restart_with_two_after_s`, a search says that an operator accepted a loss.

## Cause
Each is worded for its commonest cause.

## Fix
None yet.

## Test
The case `unattended_restart_blames_an_operator` is expected to show the last.

## Cost
None.

## Attempts
The case first looked in the chain's events, which word it rightly.
