# A first write was forwarded up to 2 s late, and logged as prompt

## Found by
A model that tested 49e09ef.

## How it showed
A Modbus TCP write with id 16 to unit 12 of a serial gateway got no answer. It ran when the station sent its next request.

## Cause
Those bytes could also begin a longer RTU write, so the node kept them. It then dated the frame by the read that settled the framing.

## Fix
A frame that was kept is dated by the read that completed it, so this one is dropped as late.

## Test
`a_first_write_that_might_have_begun_an_rtu_frame_keeps_its_own_time`, in `node/src/stations/connection.rs`.

## Cost
Such a first request still gets no answer. Serving it at once could turn the start of an RTU write into a command that nobody sent.

## Attempts
None failed.
