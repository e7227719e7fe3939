# 462: a request that is just arriving shifts a pipeline under one id

## Found by
A model that was asked to break the fix of bug 444, on real nodes.

## How it showed
With no fault, a station kept two polls open under id 0. If its third lay unread as the second's answer left, that answer was thrown away, and every later poll had its neighbour's value.

## Cause
The reply to the newest request forgot the room that the first reply had made, before the node checked whether an unread request had given it up.

## Fix
That room is forgotten only when the next request is read.

## Test
`the_last_reply_of_a_pipeline_is_not_given_up_by_the_request_that_follows_the_first` fails without the fix and passes with it. So does the finder's script.

## Cost
None.

## Attempts
The first one worked.
