# 429: one harmless word excused a column of times

## Found by
A model that had written none of the product, on real processes.

## How it showed
`import` left out a column `Slave response time (ms)`, and the controller got the default timeout.

## Cause
Any one common word in a title, such as `slave` or `serial`, excused a column of numbers.

## Fix
Every word must be such a one, neutral words such as `number` aside.

## Test
`a_column_that_may_be_a_setting_is_read_or_refused` has two more titles. It fails without the fix and passes with it.

## Cost
More lists need `--ignore`, which the error names.

## Attempts
The first fix counted `Nr` as harmless by itself, and refused `Asset tag`. Another model saw both. The second took `device` for neutral, and so left out a serial server's ports under `Serial device`.
