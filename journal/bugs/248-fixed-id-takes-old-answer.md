# 248: A Modbus TCP station with one transaction id takes an old answer for a new one

## Found by
A model that had written none of the product, as it tried the clients and connectors on commit 373e9f8.

## How it showed
The station gave up on a slow "set 100" and sent "set 200", which the gate dropped. It then took the late confirmation of the first for that of the
second. After a controller's restart, its polls got other registers' values.

## Cause
The fix of bug 21 withheld old answers only from stations that speak RTU.

## Fix
A station that repeats its id after 100 ms or more has given up its earlier requests with that id, and gets no answers to them.

## Test
The case `fixed_id_takes_old_confirmation` failed without the fix, and passes with it. `only_a_repeat_after_a_wait_gives_up_the_requests_before_it`
has the rule. Both of the finder's scripts pass.

## Cost
A station that keeps several requests with one id open, and sends them 100 ms or more apart, gets only the last answer.

## Attempts
Treating every repeat so, as for RTU, would need no figure. But some stations send a burst with one id and match the answers by order, and they work
today.
A paused node still sent both answers, which was [bug 305](305-fixed-id-confirmation-after-pause.md).
