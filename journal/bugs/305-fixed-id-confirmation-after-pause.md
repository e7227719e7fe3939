# 305: After a pause of its node, a station with one id holds a confirmation for a dropped write

## Found by
A model that had written none of the product, as it tried the fixes for stations without ids.

## How it showed
Within 3 to 15 pauses of 0.7 s, the node woke and sent the old write's confirmation, while the station's next write lay unread. It then dropped that
one as `late`.

## Cause
The fix of bug 248 knew only the requests that had been read, and that of bug 226 looked into the socket only for RTU.

## Fix
Before a reply leaves that is 100 ms old, the node looks whether a request with the same id lies unread. Two requests that are read together count as
far apart as they can have been.

## Test
`a_reply_is_not_sent_once_a_late_repeat_of_its_id_lies_unread` has the rule. The finder's script failed without the fix, and passes 60 pauses with it,
for writes and for polls.

## Cost
One more system call for a reply that took over 100 ms.

## Attempts
The first one worked.
