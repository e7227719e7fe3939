# 475: a pipeline that had mixed units got shifted answers

## Found by
A model that was asked to break the last fixes, on real nodes. The second fix of [bug 460](460-silence-shifts-pipeline.md) had caused it.

## How it showed
With no fault, a station with id 0 sent polls and a write at once, and one of them got silence. If its connection had ever had two units open together, the next poll's value stood in its place.

## Cause
That fix spared such a connection, for its whole life, the rule that a silence takes the later answers under its id with it.

## Fix
That fix is undone.

## Test
The case `passed_poll_takes_next_answer` fails without the undoing and passes with it. So does the finder's second script, which needs a deadline of 50 ms and so a quiet machine.

## Cost
A batch under one id that ends with a dead unit again loses its live units' answers. A batch whose newest request is for another unit is not covered by the rule.

## Attempts
Forgetting the mix whenever nothing is open would mend only a batch that is all for one unit.
