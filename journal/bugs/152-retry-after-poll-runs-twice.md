# A resend's next try ran again after a poll

## Found by
A model that was asked to break the first fixes.

## How it showed
A resend got silence, the station polled, and its next try was carried out.

## Cause
Tries were compared by their whole tickets, which also number the requests of a connection.

## Fix
A try is known by its id, unit and bytes alone.

## Test
`a_later_try_is_the_same_frame_though_it_is_another_request`.

## Cost
None.

## Attempts
The simulator gives every ticket the number 0, so it could not see this.
