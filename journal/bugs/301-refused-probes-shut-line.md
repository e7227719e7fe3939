# 301: a meter's short dropout shut its line for half a minute

## Found by
A model that was asked to break the fixes.

## How it showed
A meter that refuses reads of an odd size missed two requests. The fix of bug 19 had caused this.

## Cause
Each probe in another size was refused. The station's next poll then had the line try sizes again, so it never came to another function.

## Fix
A refused probe is followed by one of another function.

## Test
`a_meter_that_refuses_odd_sizes_is_soon_back_after_two_lost_requests` fails without the fix and passes with it.

## Cost
One more timeout if the unit ignores that function.

## Attempts
None failed.
