# 2100: after a fast clock, a lagging folder vouched for a time beyond its end

## Found by
The auditor's model, in its first history with a lagging node.

## How it showed
A report on a time after the folder's last record had no note, and lacked that time's changes. A state gave the last values as certain.

## Cause
Where an earlier record was dated after the time, the time's place ended just behind the last write before it. That write's outcome followed, so the place wasn't the chain's end, and nobody asked whether the copy reached that far. A break there would have been missed in the same way.

## Fix
The place ends at the next change after that write, or at the chain's end, as it does with sound clocks.

## Test
`a_time_that_a_fast_clock_once_showed_still_lies_in_a_break_or_beyond_a_folder`, which was seen to fail without it.
