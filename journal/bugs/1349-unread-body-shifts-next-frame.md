# 1349: a short function 8, 20 or 24 could shift the device's next frame

## Found by
A model that read the journal and the manual for faults that they admit.

## How it showed
By reading. A server that sizes requests by their function refuses an unknown one, and takes its body for the start of the next frame. It may then run something other than what was logged.

## Cause
The line went on using the connection.

## Fix
Over Modbus TCP, nothing follows a logged function outside the usual writes until the device has answered it, unless it has accepted that function before. Exception 1, or a timeout of a function that it has never accepted, ends the connection. That covers vendors' functions too.
The line works out each way in which such a server could split the body and a probe. If none holds a command, it sends the probe instead, and a right answer clears that function and length. A broadcast is treated like a refusal. [The design](../echoes-and-unread-bodies.md) has the options.

## Test
`no_body_that_a_device_leaves_unread_turns_what_follows_into_another_write`, `nor_does_a_longer_body_than_one_that_it_has_read_whole` and `a_device_that_reads_such_a_body_whole_keeps_its_connection` fail without the fix, and pass. No real server of that kind was tried.
`so_it_does_if_the_probe_s_length_would_pass_for_function_6` shows what is left, and is expected to fail.

## Cost
A body of 2, 10 or 18 bytes and so on can't be tested, nor can one that holds a command's code at the wrong place. Each such refusal or broadcast costs a handshake, and `settle_ms` if that is set. It also trips a watchdog on that connection.

## Attempts
Sending every vendor's command alone broke up pipelines, and failed the simulator's test of a write that passes polls. Refusing these functions on a device with limits would have stopped diagnostics that work today.

The first version reconnected after every refusal. A second model showed that a screen's loop-back test then stopped a drive, and left a settling device 9 of 100 writes. It also reset a vendor's broadcasts unread.

The second took one answered probe as proof for every function. A third model showed a server that reads function 8 whole and no vendor's function, and it ran a write that nobody sent (`one_probe_ends_caution_about_shifts`). The proof now holds for one function, and an empty body gives none.

The third took a short function 8 as proof for a long one, whose tail a fourth model turned into a write. The proof now holds for one length. Even then the probe itself completed a write, since we had assumed that a server reads all of a body or none.

The reset after an untestable broadcast first waited 250 ms, and one such broadcast a second cost 30 of 100 writes. With twice an answer's time it cost none.
A gateway that was still pausing after an earlier broadcast then lost the second unread, so the 250 ms stay for that case.
