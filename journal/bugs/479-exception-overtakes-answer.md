# 479: a dropped write's exception overtakes the answer ahead of it

## Found by
A model that was asked to break the last fixes, on real nodes. It is older than those, and was not tried on release 0.3.0.

## How it showed
With `on_drop = "exception"` and no fault, a station with id 0 sent a slow write and a second behind it. It got the second's exception and then the first's echo, so by their order both were wrong.

## Cause
This is from reading. A refusal is sent at once, whatever is still open ahead of it under the same id.

## Fix
None. It is open.

## Test
The case `exception_overtakes_answer` is expected to fail.

## Cost
None.

## Attempts
None was made. It was found after the last change to the product. Such a refusal could wait for the replies ahead, or become silence.
