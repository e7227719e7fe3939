# 1315: a broadcast cost the next request its answer

## Found by
A model that tested 0.5.0 on real processes.

## How it showed
An RTU station broadcast and then polled, in turn. After one missed poll, it got none of 12 answers.

## Cause
The broadcast was not entered in the ring, and its number lay between two tries of the poll. Its silence was taken for the end of one of them.

## Fix
A ticket belongs to a request only if its unit and function are that request's.

## Test
`a_broadcast_between_two_tries_costs_the_second_nothing`. The first script gets 12 of 12.

## Cost
Two bytes for each remembered request.

## Attempts
None failed.
