# 1085: a request's first byte didn't keep an old reply back

## Found by
The simulator's checker `TrueConfirmations`, with `--repeats` in the seed 905259324 of b20d365a. A model traced it.

## How it showed
A station with one id gave up a poll, and sent a write in two pieces. The poll's answer left between them, and the station took it for the write's.

## Cause
Before an old reply leaves, the session looks for another frame under its id. A frame that had only begun counted once it had both bytes of that id, and this piece had one.

## Fix
One byte that fits the id counts too.

## Test
`nor_is_it_once_any_piece_of_such_a_request_has_come` fails without the fix and passes with it. It was not shown on real processes.

## Cost
That byte may begin another id. A station that doesn't count its ids then loses a reply that has waited for over 100 ms.

## Attempts
None.
