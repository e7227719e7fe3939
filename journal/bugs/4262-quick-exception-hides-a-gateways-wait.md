# 4262: a quick exception 11 hid how long a gateway waits

## Found by
A model that tested 08362464 on real processes.

## How it showed
After a poll of a unit that the gateway has no route to, a write lay behind a dead unit's poll, and ran 0.9 s late. That was bug 3160 again.

## Cause
The line went by the latest exception's time, which was none.

## Fix
It goes by the longest of late, and leaves out those that hold nobody up.

## Test
`no_write_lies_in_a_gateway_that_waits_longer_for_a_dead_unit_than_the_line_would` now has such a poll.
