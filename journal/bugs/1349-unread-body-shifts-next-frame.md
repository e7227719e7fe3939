# 1349: a short function 8, 20 or 24 could shift the device's next frame

## Found by
A model that read the journal and the manual for faults that they admit.

## How it showed
By reading. A server that sizes requests by their function refuses an unknown one, and takes its body for the start of the next frame. It may then run something other than what was logged.

## Cause
The line went on using the connection.

## Fix
Over Modbus TCP, nothing follows a logged function outside the usual writes until the device has answered it, unless it has accepted that function before. Exception 1, or a timeout of a function that it has never accepted, ends the connection. That covers vendors' functions too.
Behind a body of three to five bytes, a probe would be read as function 0, which is harmless. So the line sends one there, and a right answer shows that the device needs no such care.

## Test
`nothing_follows_a_request_whose_body_the_device_may_have_left_unread` fails on 0.5.0's code, and passes. No real server of that kind was tried.
`nor_does_a_write_follow_a_broadcast_whose_body_the_device_may_have_left_unread` shows what is left, and is expected to fail.

## Cost
Until then, each refusal of another length costs a handshake, and `settle_ms` if that is set. It also trips a watchdog on that connection. A broadcast isn't covered.

## Attempts
Sending every vendor's command alone broke up pipelines, and failed the simulator's test of a write that passes polls. Refusing these functions on a device with limits would have stopped diagnostics that work today.

The first version reconnected after every refusal. A second model showed that a screen's loop-back test then stopped a drive, and left a settling device 9 of 100 writes. It also reset a vendor's broadcasts unread.

The second took one answered probe as proof for every function. A third model showed a server that reads function 8 whole and no vendor's function, and it ran a write that nobody sent (`one_probe_ends_caution_about_shifts`). The proof now holds for one function, and an empty body gives none.
